# A query as the oracle

**Problem.** A SQL job with a join, `OVER`, a top-N or an aggregate of an aggregate could only be compared with itself, so a wrong `SUM` passed.

## Where it goes in a contract

| Option | Why not, or why |
|---|---|
| The job's own query | Tests Flink, and nothing that the team wrote |
| A fourth kind of contract | A batch query has one answer only if nothing is late. `compare` already makes such an input, watches for late events and knows the operators that lose their watermark. All of that asks for its kind by name, in 15 files |
| The query checks only the run without faults, and `compare` does the rest | Two runs a trial, and a finding would be about a run that is not exported |
| **An output's `query` under `compare`, held against the seed's own run** | One run if every output has a query. No probes are needed, since a difference that depends on the order of arrival is already a difference from the query |

## Calcite, outside the trial

Calcite generates code, caches it and hashes by identity, so it runs after the trial, on the real JDK, and is compiled once for a commit. A user's
generator can run only inside a trial. So the events are made again there, kept as longs, and boxed one at a time as Calcite scans them.

It adds 18 MB to the release. The planner's own copy of Calcite is in the release already, but it is Flink's fork, has no engine, and would be code shared with the job.

## Does it agree with Flink?

The same text ran as the job and as the query, on 2,000 events with faults.

| Query | Result |
|---|---|
| `TUMBLE`, `HOP`, a window top-N, `OVER` a time range, an interval self-join, an aggregate of an aggregate with retractions | The same rows |
| `SESSION` | Other rows in 8 of 8 trials. Flink's sessions pass the window oracle, so I took Calcite's for the wrong ones, and did not trace it. It is refused |

Four of Calcite's defaults are not Flink's, and are set: case and backticks, 38 digits in a decimal, nulls first, and no padding of a `CASE`'s strings.
Its `TUMBLE` uses `%`, which I expected to go wrong before 1970, so a contract with a query has no negative times.

Since 0.7.0 [a generated test](a-query-means-what-flink-means.md) holds all that a query may use to Flink.

## Is it right that `default-guarantee` passes under `examples/flink-sql/compare.yaml`?

Yes, for crashes. The output is an upsert, and only each tier's last row counts. An at-least-once sink keeps the rows of a history that is rolled back, but the replay takes
each card through the same totals again, and so writes or deletes each of those tiers again. The same mistake under an exactly-once output fails as `duplicate`.

Only a zombie can leave a wrong last row, by writing after its successor's last write to that tier. That is possible in production, and I did not get it to happen: 160 trials
of 2,000 events passed, 41 of them with a zombie, and so did 35 with a zombie pinned near the end. In the three that I replayed, the rolled-back rows were committed, and the successor wrote
for ten seconds more. So this job says little about how well a zombie's overwrite is found.

## Ties

A difference is first excused by reading the events backwards, which turns a tie between events around. It does not turn one between groups, nor reach a row in the middle of three that tie. So a right top-N could fail.
Now a third run leaves out every row that ties in a `ROW_NUMBER` or under a `LIMIT`. If the job lacks only rows that this run lacks too, the trial is inconclusive, and asks for the tie to be broken.
Accepting any lawful choice would be kinder, but a later step of the query may add the chosen rows up, and then the choices must be searched.
