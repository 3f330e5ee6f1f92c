# A script that forgot a code narrowed its own input

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** The query kept `kind IN (1, 2, 7)`. A commit that forgot the 7 was sent only 0 to 3, and passed.

**Cause.** Codes were taken from the script alone, and only texts from the query too.

**Fix.** Texts and codes come from one list of statements, the script's and the queries'.

**Cost.** None.

**Test.** `ScriptTest.aColumnGetsTheCodesThatOnlyTheQueryTestsItFor`.
