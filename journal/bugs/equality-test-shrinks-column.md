# One test for equality shrank a column to three values

Status: fixed.

Found by a model, testing SQL scripts. The query charged a fee if `qty = 1`. A script that capped each quantity at 100 passed, since only 0, 1 and 2 were drawn.

**Cause.** Any integer that is tested for equality was taken for a code, and lost its range.

**Fix.** One value in 16 still goes up to 1,000. Giving up the codes would have left a filter on `status = 1` one row in a thousand.
A stored field could already say this. A description now can too, with `rarely to`, since a script's fields are filled in as descriptions.

**Cost.** A job that throws on an unknown code meets more of them.

**Test.** `ScriptTest`.
