# Deleting a draft's remark forgets a saved failure

Status: fixed.

**Found by** a model, testing the fixes to the gate. No release had it. A commit that only deleted `COPIED FROM THE JOB` passed, though its build had failed.

**Cause.** [The fix of drafts](draft-copies-mistakes.md) stores that remark in the spec, and so in the build's digest.

**Fix.** `Builds.of` leaves a draft's marks out.

**Test.** `ConfirmCommandTest`.
