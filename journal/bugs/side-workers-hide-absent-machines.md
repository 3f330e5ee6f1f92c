# While an older commit ran, half the fleet counted as all of it

Status: fixed in 0.6.0.

Found by a model, testing this release's workers. With the two able machines paused, two small ones saved their lack of heap.

**Cause.** Each machine was counted twice as present, and a worker of 0.4.0, which states no limits, counted as among the best.

**Fix.** `NAME@VERSION` is not counted beside `NAME`, and takes its limits if it states none.

**Test.** `SickWorkersTest.aMachinesSecondWorkerHasItsLimitsAndDoesNotStandInForAnAbsentMachine`. The finder's script passes.
