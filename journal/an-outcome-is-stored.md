# A run's outcome does not depend on who leads

**Problem.** An outcome was worked out at each read, by the code of whichever release led. In an upgrade from 0.7.0, [one run passed under one leader and was inconclusive under the next](bugs/outcome-flips-with-the-leader-mid-upgrade.md).

An outcome has two parts. One is facts in the state: counts, failures, alarms and unconfirmed failures, of this run and of others. Those can still come after the run has ended, and must take its pass away in the same entry of the log. The other is a reading of the run's coverage: what the spec asked for and no trial tested. Nearly every release changes that reading.

| Option | Why not, or why |
|---|---|
| Store the whole outcome | A later failure of another run would have to rewrite every run of the build, or leave a pass standing |
| Let the state machine read the coverage when the run completes | Replicas of two releases would then store different things |
| Keep a run `running` until the leader has written its conclusion | Exact, but a submit whose verdicts are all reused would no longer be answered at once |
| **The leader writes its reading into the log, and the first one stays** | Chosen. `Conclusion` has it |

The leader writes it at its next tick. A call for the run's status, or a submit, that comes first writes it before it answers. So no gate is told an outcome that a later leader could read otherwise. A run that an earlier release completed gets its conclusion when its status is first asked for.

The facts are still combined by code, in `GateRule`. A release that adds a kind of obstacle must count it only from its own cluster version, as 0.9.0 does with unconfirmed failures.

**What is left.** The lists of what was assumed and not checked are still worded by the leader's release.

**Cost.** One small entry of the log for each complete run, and one round trip of the log before its last status. I did not time that.
