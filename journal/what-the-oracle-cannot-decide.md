# What the oracle cannot decide

A model went through the oracle's remaining gaps. In each row, two jobs have one spec and commit the same rows, and only one is right. These were argued from the code, and not run.

| The gap | Why the twins are alike | What decides it |
|---|---|---|
| `summed` misses a record in the wrong window | The spec states no window, and ignores the field that names one. A job that counts a record one window late is also a right job that flushes by a timer | A stage with `processing-time: true` |
| `summed` misses two mistakes that cancel | If they cancel for every key in every trial, each sum is right | The same |
| Without lineage, like rows stand for each other | Losing a row and repeating an equal one leaves the very same output | An id in the row, or `stages` |
| A hold under `compare`, or under a query that does not go by event time | The jar is right for a delayed tape | A model, or `stages` with `max-delay` |
| `compare` fails a job that depends on a very rare order | Any number of reruns misses an order that is rare enough | A model |

Failing the first four would fail right jobs, and calling them inconclusive would bar every job under those contracts.
