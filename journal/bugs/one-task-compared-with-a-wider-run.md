# A job of one task was compared with a wider run

Found by a model, drafting specs for public jobs. One calls `env.setParallelism(1)`, counts by user, and prints the leader so far. Under `compare` it failed
as `lost` in one trial of four. A rescale gave it two tasks, which changes the order between users, and so the leaders. The runs that excuse such rows
try the spec's parallelism and one task. For this job, both were one task.

| The parallelism of 1 is | Now |
|---|---|
| In the job's code | It is not rescaled while any output is compared with its own run. No run without faults could be made wider, and its author has chosen one order |
| In the spec | One of the excusing runs starts as a rescale to two tasks would leave it, so such rows are inconclusive |

Stopping every rescale at one task was simpler, but would hide mistakes in the redistribution of state. Under a query, a model or stages, all jobs are rescaled as before.

**What failed.** The first fix submitted that run with a parallelism of 2. A reader with no partition can be refused at submit, so with a watermarked input of
one partition the run kept one task. We inferred that the false failure remained there, and then reproduced it: 1,500 events, `parallelism: 1` in the spec,
a pinned rescale, seed 3.

| The leader job | Submitted with two tasks where possible | Started as if rescaled |
|---|---|---|
| One partition, with idleness | Fails, with 354 rows `lost` and 354 `duplicate` | Inconclusive |
| The same, with no idleness in the contract | Fails | Inconclusive |
| With idleness, and `setParallelism(1)` in the code too | Fails | Inconclusive |

With three partitions the first fix was enough. Now the simulator widens the run as it does in a rescale (`Plan.Twist.WIDER`): the same stages grow, and spare
readers are idle at once. Lifting the refusal was not tried, since a job that sets its own parallelism would ignore the spec's.

The reason names the parallelism among the causes, and the cures. `OrdinaryJobsIT` has the three cases. It also shows that a sum by key passes under the same
spec, and fails if it keeps its totals in a field.
