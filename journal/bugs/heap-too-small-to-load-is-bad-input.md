# A heap too small to load a job gave the exit code of a wrong spec

Status: fixed.

Found by a model, [replaying jobs in shrinking heaps](../one-commit-per-runner.md). A right SQL job exited with 3 in 32 MiB.

**Cause.** Every end of a runner while it loaded a job was a refusal.

**Fix.** If it lacked memory, the command exits with 2, and names the heap and `--heap`. It also exits with 2 if other programs hold the memory. A cluster's worker hands the commit to the others, as before.

**Cost.** A script that took 3 for this case now gets 2.

**Test.** `RunawayIT.aHeapTooSmallToLoadTheJobIsInconclusive`.
