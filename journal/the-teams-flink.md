# The team's Flink, and the host

**Problem.** A job ran on the one patch that its host had, and the verdict did not say so. On a real cluster, 1.20.0 made 2,667 of 6,001 records late for a job that passed here (FLINK-35886), and 1.20.1 counted 600 rows for
a script's 100 (FLINK-30687). In the other direction, 2.3.0 failed a right outer join that 2.3.1 gets right (FLINK-40809).

## The newest patches

| Line | Newest with all its jars | Hosted | Why |
|---|---|---|---|
| 1.20 | 1.20.3 | 1.20.5 | `flink-csv` of 1.20.4 and 1.20.5 and `flink-table-runtime` of 1.20.5 did not resolve. Their sources are the same at the tags of 1.20.3 and 1.20.4, so those jars stand in |
| 2.1 | 2.1.1 | 2.1.1 | `flink-connector-files` of 2.1.2 did not resolve, and three of its files changed |
| 2.2 | 2.2.1 | 2.2.1 | 2.2.2 did not resolve |
| 2.3 | 2.3.0 | 2.3.0 | Only the core and the runtime of 2.3.1 resolved |

## The table of differences

`Difference` has a row for each bug: what it does, the feature that a job needs, and the first release of each line with the fix. The releases come from `git log` between Flink's tags.
A model read the subjects of all commits in the patch releases of 1.20 to 2.3, and kept those that change rows silently and whose feature a graph shows.

| Option | |
|---|---|
| Bar every job whose release is not the host's | Almost no team runs the host's patch, so the line that lifts it would be in every spec and say nothing |
| Only list the host as assumed | The three cases above stay wrong |
| Search the script's text for a feature | It misses the Table API, and what the planner rewrites. The planner's description of each step has both |
| **A table, with features read from the graph** | Chosen |

**The two directions differ.** A bug that only the team's release has can make a pass wrong, and no failure. It is a hazard like any other. A bug that only the host has can make a failure wrong, and no pass.
It is a gap in the verdict, and `HostsBugs` turns a failure with that gap into an inconclusive trial. That happens last, since comparisons and scenes make failures from several executions.

**A name with no patch** differs only where all its patches do. Taking `1.20` for 1.20.0 would guess, and would bar every job with an idleness timeout. The assumed line names the patch that ran.

**Idleness alone is FLINK-35886's feature,** though the real run had alignment too. Backpressure stops a partition's records in the same way, and no graph shows whether it will come.

**Left out.**

- FLINK-40475, 40504 and 38454 move the time at which a watermark passes an idle input. The oracle judges by the watermarks that came, so a right job passes either way. As rows, they would have withheld every failure of a job with idleness.
- Bugs that stop a job in plain sight, such as FLINK-38483's restore from an unaligned checkpoint.
- FLINK-40831 and 40842 have the feature and the releases of 40809, and 40858 those of 40841, so each pair is one row.
- FLINK-41066 is in the multi-way join, which no trial hosts.

Only three rows have been seen on a real release or with the fix's classes: 35886, 30687 and 40809. The others rest on their commits.
