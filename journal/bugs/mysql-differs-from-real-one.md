# The simulated MySQL differed from the real one in most scripts

Status: fixed in 0.6.0.

**Found by** a model, which sent 25 short scripts to MySQL 8.4.2, through Connector/J 8.4, and to the simulation. Only four had the same answers.

| On MySQL | In a trial | So |
|---|---|---|
| A batch goes on after a row that fails | It was atomic | A job that ignores a duplicate key in a batch lost the other rows |
| `7 / 2` is 3.5 | 3 | Wrong quotients passed, and right ones failed |
| An upsert that changes a row counts 2 | 1 | A job that insists on 1 passed |
| `CONCAT` of a null is null; two bars mean "or" | As on PostgreSQL | Wrong texts passed |
| A key ignores accents | It did not | Two keys in one row passed |
| `mediumint` and `timestamp` have narrow ranges | They had not | Values that are refused passed |
| Whole numbers are added in 64 bits; an assignment is rounded before the next reads it | Neither | Right totals failed |
| A value out of range is a `DataTruncation` | An integrity violation, or a data exception | A job that ignores duplicates swallowed it |

**Cause.** H2's MySQL mode is mostly syntax, and we had mended only what one tester had seen.

**Fix.** `MysqlRules` respells those operators, gives each type its range and compares without accents. `Session` sends a batch row by row. `IF`, which H2 lacks, came for one line.

**Test.** `MysqlFidelityTest` holds the simulation to the recorded answers of 23 scripts, and the real server too if it is given one. Both were run, and 18 scripts failed before the fix.

**A false lead.** The real server also ignored trailing spaces. That build's default collation is not the stock one.

**What still differs.** `INSERT IGNORE` bends a value that does not fit, where a trial refuses it; either way the row is wrong, unless its column is ignored. `char` keeps trailing spaces. A missing `NOT NULL` column has another exception. Locks and XA were not compared.

**Cost.** None measured.
