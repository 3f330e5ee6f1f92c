# A wrong threshold passes if a log's records come to it

Status: open.

Found by a model, reading the code. A later job of a chain with `>=` for `>`, or with a wrong long timer, passes unless its input happens to show it. So does a threshold behind a join with a recorded table.
The report lists each under `not checked`.

**Cause.** The aiming changes generated events and sees no others, and a log has the span that it has.

**What was weighed.** Owing these targets would make nearly every right chain inconclusive, with no cure. Aiming through a job upstream needs that job's inverse.
Behind a join with a recorded table, the search could be shown the table's rows as fixed. That was not built.

**Test.** `ArrivalsTest.aBoundaryBehindALogIsOwed`, which is expected to fail.
