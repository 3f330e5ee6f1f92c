# The planted bugs' rates in 0.7.0

**Question.** The ledger, the loop of executions and the host's state were all rebuilt. Does any planted bug hide better?

A run from other seeds had moved some rates by up to 7 points, which looked like a change and was none: consecutive seeds walk through the search's cells in order.
So we ran the three commands of [the manual](../docs/detection.md#rates) from seed 1 on `7c62030c`, on a busy machine. These are all the rates that differ from [0.6.0's](rates-of-0.6.0.md). We did not trace them.

| Bug | Column | 0.6.0 | 0.7.0 |
|---|---|---|---|
| `gap-duplicate` | Targeted | 53.7% | 54.0% |
| `gap-duplicate` | Flink | 67.0% | 67.3% |
| `gap-loss` | Targeted | 56.7% | 57.0% |
| `gap-loss` | Flink | 65.7% | 66.0% |
| `side-output-unguarded` | Targeted | 77.3% | 77.7% |
| `side-output-unguarded` | Flink | 64.0% | 63.7% |
| `no-alignment` | Flink | 34.3% | 34.0% |
