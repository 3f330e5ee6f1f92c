# A script that forgot UPPER and TRIM passed

Status: fixed.

**Found by** a model, testing SQL scripts. The query kept `UPPER(TRIM(status)) IN ('PAID', 'NEW')`, the script tested the bare column, and 16 trials passed.

**Cause.** The first guess was that the samples of a free text lack other spellings. But `init` had drafted `status: [PAID, NEW, other]`, and neither function changes whether one of those passes.

**Fix.** A list that ends in a filler such as `other` is not all that production has. If a query changes such a column's case or trims it ([or the script, where the spec has no list](stated-values-are-respelled.md)), `Respellings` adds each text in both cases, or with a space at either end.

**Cost.** Such specs draw other events than before.

**Test.** `SqlInputsIT.draftedValuesAreAlsoSpelledAsTheQueryAllows`.
