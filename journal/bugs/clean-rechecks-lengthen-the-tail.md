# Clean rechecks lengthened a run's tail

Status: fixed.

Found by a model, reviewing `CleanRecheckTest`, whose bound had gone from 7.75 to 11 simulated seconds when those rechecks were [spread over the run](leak-spares-first-seed.md).

**Cause.** The last cold JVM started after half of the run.

**Fix.** A clean execution has no past, so it does not matter when it runs. Only its warm twin has to come late. So in a long run, all four clean ones go out at the start, and their rechecks wait for a quarter, a half and three quarters of the seeds.

At first I did that in every fleet. Two tests of small fleets' queues then missed their bounds by under 1%, so fleets of under 32 slots keep the old order.

**Cost.** None that the models show.

**Test.** `CleanRecheckTest`: `fourColdJvmsLengthenNoTail` and `aLeakThatGrowsWithTheRunnersAgeIsCaught`.
