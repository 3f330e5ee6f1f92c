# Tightening the simulated cluster's promises

**Problem.** [The new rule for failures](one-rule-confirms-a-failure.md) lets a seed wait where 0.8.0 did not, so the simulation's checks gained excuses. A model that had not written them compared them with 0.8.0's, and found them wider than the rule needs.

| Excuse | It covered | It now covers |
|---|---|---|
| A seed is alarming | Every execution ever made: those never reported, those of distrusted machines, and those from before the seed was decided | Results that reached a leader, until their seed is decided or their machine is distrusted |
| Two machines agree, and the seed is alarming | Passes and failures | Passes. Two machines' failure must be saved even then |
| Two warm JVMs agree | Always | Only if the second was leased before the first was acknowledged, or a new JVM has passed the seed |
| A machine was distrusted | All its results, for ever | What it executed until it was taken back |
| A submission completes twice | Whenever the product listed an open seed | Only if a trusted machine's failure was really waiting too |
| A run shows an unconfirmed failure | The product's word | Only a failure that a trusted machine really has waiting |
| A run was abandoned once the operator had been called | Any such run | None. The results that stood in the run's own time decide |
| Too few sound machines | Fewer than two | Fewer than the cluster asks for |
| Any pass may wait | If the seed had ever failed anywhere | If a failure of it stood |

`Testimony` keeps those results from the calls that reach a leader, and never reads the product's list of findings. `Promises` had 496 lines, and is now a driver with one class for each promise.

Every cluster of one machine had stated one witness. Those of odd seeds now keep the default of two, and may save no failure until the operator has spoken.

## Why two warm results may still wait

0.8.0's check had them confirm each other. But two warm JVMs can share a leak, such as a flag that the first trial sets, and the saved failure would then not replay. So the product is right to wait.
What 0.8.0's check really bounded was the delay. The new one does that directly: a leader that knows of the first result must ask for a new JVM.

## What the tighter checks found

| Histories | Broken | Cause |
|---|---|---|
| The first 300 | 3 | The check. A run that had been abandoned showed no unconfirmed failure, since the operator had just dropped it |
| The first 3,000 | 1, seed 748 | The check. A leader that had been paused for 11 s woke up deposed, and leased a seed of whose failure it could not know. Its second witness ran warm, and the true leader asked for a new JVM at once |

Reading the product for the model of distrust found [one bug](bugs/word-after-distrust-keeps-run-open.md). Two new planted mistakes hold the checks to their word: a witness that gets no new JVM, and a machine that is believed because it is alone.

`one-bad-machine` had dropped `git.commit.id` from its jars when that became a stamp. It now asserts that another id gives the same run.
