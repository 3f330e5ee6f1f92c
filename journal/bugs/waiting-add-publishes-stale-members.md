# An addition that had waited wrote the old members into the clients' files

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. A member that was removed while `cluster add` waited for its host came back into every client's file.

**Cause and fix.** As for [a repeated replacement](repeated-replace-retires-new-member.md): the members are read again after the change.

**Test.** `LandmarkStepsTest.aChangeThatWasOvertakenEndsWithTheMembersAsTheyAre`.
