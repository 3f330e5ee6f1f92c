# A list of values that the spec stated got other spellings

Status: fixed.

**Found by** a model, testing [the fix for a lost `UPPER`](dropped-upper-passes.md). The spec said `kind: [cash, card, other]`, and trials drew `CASH`. So a script with a needless `LOWER` failed.

**Cause.** Any list that ended in `other`, `x`, `y` or `z` was taken for a draft of `init`.

**Fix.** A list in the spec is respelled only if the SQL tests for each of its texts, as in a draft, and only for the functions of a query. Never respelling one would bring back the first bug, since `init` writes its lists into the spec.

**Cost.** A list by hand that looks just like a draft still gets the spellings that its query allows. Put its `other` first.

**Test.** `ScriptTest.aStatedListIsRespelledOnlyIfItIsADraftAndTheQueryAllowsIt`.
