# The guard restores its watermark by a name, and guesses nothing

The guard of 0.8.0 had 3,039 lines, of which 1,962 tried to find out whether a deployment reads old events. It hashed the sources and the bytecode that sets times,
and held a deployment's first records against the restored watermark. It was wrong in both directions.

| On real Flink 1.20 | Replayed events in no window, of 5,000 | Stragglers that opened a window, of 40 |
|---|---|---|
| Plain Flink | 0 | 40 |
| The guard of 0.8.0 | 5,000 | 40 |
| No name, or a new name | 0 | 40 |
| The same name | 5,000, which the late output gets | 0 |

One live record ahead of the replay ended all doubt, and 33 stragglers ahead of the traffic refuted a sound watermark. The second made a right job with an as-of join fail 37 of 768 full-size trials.

A straggler and a replayed event are the same record, so no rule can be right for both.

| Option | Why not |
|---|---|
| Always restore | Drops a replay in silence |
| Restore only in failovers | Never worse than plain Flink, but each deployment can reopen windows |
| Stop and ask | One straggler would stop most deployments, and a threshold is the guess again |
| Remember each purged window | The state has no bound, and a replayed event still meets a purged window |
| **The first two, chosen by a name** | Chosen. Under a name, what is dropped must have a late output, or the job must say that it accepts the loss |
