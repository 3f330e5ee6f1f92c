# A script that mishandles nulls passes if its query tests an expression for them

Status: fixed.

Found by a model, testing the contract's mutants. The queries had `UPPER(country) IS DISTINCT FROM 'US'`, `(qty > 500) IS NOT TRUE` and `CONCAT_WS` on nullable columns, and the script had `<>`, `<=` and `||`. It passed 8 of 8 trials, with no word of nulls. With `or null` in the spec it fails.

**Cause.** A column that the spec does not describe is null only if `TestedValues.isTestedForNull` finds its bare name before `IS`, or in `COALESCE`, `IFNULL` or `COUNT`. No scene frees a column to null, and no mutant loses a query's handling of nulls in these forms.

**Fix.** `NullMistakes` makes a mutant of each form that is there for nulls, and [a scene may use a column's latitude](../what-a-column-allows.md). The result names the nullable columns that still had no null.

**Test.** `QueryMutantsTest.aSceneHasWhatAScriptsColumnAllows_ifAMutantNeedsThat`, `MutantsAsJobsIT`.
