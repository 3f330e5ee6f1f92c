# A forgotten deduplication passed when the totals were ignored

Status: fixed.

**Found by** a model, testing the fixes to trials. The job counted each resend twice, and the run claimed to have ruled out duplicates. 0.7.0 failed it.

**Cause.** [A row's lineage may hold events that the contract leaves out](filter-in-window-function-fails.md), because a job that counts them has wrong values. Nobody sees a wrong value in an ignored field. A forgotten filter passed alike.

**Fix.** `ResultRow` allows such events only if the output ignores no field.

**Dropped.** Allowing them once any total is compared: a maximum is the same with a resend, while an ignored count beside it is not.

**Cost.** A right job that filters inside its window's function, and has an ignored field, fails as it did in 0.7.0, [unless a sum or a count is compared](ignored-field-fails-other-habits.md). It passes if it filters before the window.

**Test.** `OtherHabitsIT.aForgottenFilterFailsThoughTheTotalIsIgnored`.
