# A script that miscounts nulls passes

Status: fixed in 0.10.0.

**Found by** a model, testing the oracle.

**How it showed.** A column may be null, and the script has `qty <= 500` for "not over 500". Its count is wrong at the first null. The run passes, unless the spec says `or null`.

**Cause.** Nulls are drawn only where a mutant needs them, and there is no such mutant for a query that gives null a meaning without testing for it.

**Fix.** A further scene has nulls in every nullable column that no other scene has them in, unless the query would then fail or give a row no key. It is left out if some output has no query, since nothing then says what that sink would get. A changelog's columns are left out too: at first they were not, and a right script in `ChangelogScriptIT` failed, since a row that was later replaced gave its sink a null key.

**Test.** `MutantsAsJobsIT.soDoesOneWhoseQueryNeverTestsForThem`, and `QueryMutantsTest.aColumnHasNullsThoughNoMutantNeedsThem`. The latter replaces a test that asked for the old rule.
