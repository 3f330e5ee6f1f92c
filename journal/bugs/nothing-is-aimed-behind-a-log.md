# A wrong threshold passed if a log's records came to it

Status: fixed.

Found by a model, reading the code. A later job of a chain with `>=` for `>`, or with a wrong long timer, passed with "proved values" unless its input happened to show it. So did one behind a recording.

**Cause.** The aiming changes generated events and sees no others, and a log has the span that it has.

**Fix.** If a trial passes and its logs missed a target, `GeneratedTwin` runs the same job and seed on 2,000 to 10,000 generated events.

| The twin | The trial |
|---|---|
| Passes, and meets what the logs missed | Passes, and proves values |
| Fails only with aimed events, or only over a longer span than the logs' | Is undecided, and quotes the finding |
| Does anything else | Passes, and proves no values. [One more control has narrowed that](common-threshold-passes-behind-a-log.md) |

| Option | Why not |
|---|---|
| Owing the targets of the log | Nearly every right chain would be inconclusive, with no cure but `assume` |
| Aiming through the job upstream | That needs its inverse |
| Changing a log's records | A trial would no longer play what was recorded |
| Failing the trial with the twin's finding | The topic may never have such an event, and the trial's files would not show it |
| Counting any failure of the twin | A right job may need more of its records than the contract says, such as a header |

**What failed.** A join of five hours for six still passes on five minutes of records, with no values proved. Giving the control the logs' span was meant to mend that, and did not. No long timer was tried.

**Cost.** One more small trial for each seed of such a job, and two if it fails. A query's thresholds and a model's are not observed on a log, so they always count as missed.

**Test.** `LogsIT.aThresholdThatTheRecordsMissIsTriedOnGeneratedOnes`.
