# Verdicts belong to a content, and failures to a build

This is the design of 0.8.0. [0.9.0 keeps its two digests, and drops its guesses](a-commit-is-what-a-trial-sees.md).

**Problem.** One digest decided both which verdicts a label may reuse and which failures count against it. The first must be narrow, or another build's pass is taken. The second must be wide, or a deployment or a smaller size forgets a failure.

**Choice.** Two digests. Content stays exactly what a trial sees. A submission also names its *build*: its own jars, and its spec without the previous release and without the events and keys that `--size` sets. `Kin` lists a build's commits, and a failure in one fails the runs of all.
Between commits that follow different releases, only a trial that never ran the old release counts. Otherwise the old release's bug would stay with the commit that mended it.

| Option | Judged, not measured |
|---|---|
| Take the sentence on why there is no previous release out of the content | It mends the case that was shown, but not the usual one, where a previous release comes or goes |
| Run the failed seeds again after a deployment | With one version less, a seed is another trial |
| Let the coordinator strip the spec | Coordinators would have to read specs of every release, and the number of keys is also stored in the contract |
| Join all sizes of a label, whatever they set | A size may set options or faults. Taking a wrong one out must clear its failure |
| Look for such a trial among a run's five examples | Often all five ran the old release. A mark on each verdict's row is exact |

**Limits.** A new harness version judges afresh, on purpose. `--set workload.events` makes another build. An API client that sends no `build` has only its content's failures.

**Cost.** Two small rows for each commit, and `--size` reads the spec twice. It needs cluster version 0.8.

**Test.** `GateHistoriesTest` runs random submits, repeats, cancels, deployments and expiries at two sizes against a model, with stub verdicts.
