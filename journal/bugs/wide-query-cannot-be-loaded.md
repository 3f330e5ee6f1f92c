# A query with 150 conditional sums could not be loaded

Status: fixed in 0.10.0.

**Found by** a model, testing specs near their limits. `check` was stopped after 120 CPU-seconds, with advice to give it more heap.

**Causes, and fixes.** Stack samples of `check` showed one after the other.

| Cause | Fix |
|---|---|
| The sketch compiled its whole graph again for each column, and a stage was quadratic in its fields | It compiles only the new stage, and finds fields by name |
| Each column was a stage that copied all fields, so aiming was cubic: 42 of 54 samples | The columns of a wide projection share a stage: 14 of 78 |
| Each mutant compiled one method with all the columns: 48 of those 78 | A method has 16 columns, and mutants share the parts that they leave alone |
| A runner forgot Tidemark's own time whenever a search took a new thread, so the watchdog blamed memory | That time is kept until the next step |

We first took the sketch for the whole cause. With only that mended, the job loaded, and `check` still had not ended after 150 s.

**Test.** `QueryBoundariesTest.theColumnsOfAWideProjectionShareAStage`. The other three changes have no test that fails without them.

**Later.** A record now keeps its registers for the searches of all its boundaries, and a mutant's rows are flattened only if they differ. On a busy machine, loading and the first seed went from 157 CPU-seconds to 139, which is near the noise.

**Left.** The rest is flat: planning and running 300 mutants of 150 columns, Flink's own planner, and the JVM's compilers.
