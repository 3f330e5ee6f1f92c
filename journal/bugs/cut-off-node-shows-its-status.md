# A node that is cut off shows its metrics and status to a revoked token

Status: open.

Found by a model, [mending who gets jars](revoked-token-reads-jars.md). `/metrics` and `/v1/node` answer by the tokens that the node knows. They show the members' addresses and counters, and nothing of a pipeline.

**Why it is open.** A node that is cut off is in the same state whether or not the others have revoked a token. So it answers both a revoked and a sound one, or neither.

| Way | What it costs |
|---|---|
| Answer neither | In an outage `cluster status` could not name the member that all wait for, and monitoring would go blind |
| Answer only to a coordinator's key | Prometheus would hold a key of the log. A retired key has the same gap |
| Tokens that expire | The gap stays until then, and an outage outlasts the sound ones |

**Test.** `CutOffNodeTest`, expected to fail.
