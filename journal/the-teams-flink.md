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

**A bug that both have** fails the job in production too, so the failure counts. But a right `LEFT JOIN` then failed with only `lost`, on every host. Such a finding now names Flink's bug, if the job has SQL.

**Idleness alone is FLINK-35886's feature,** though the real run had alignment too. Backpressure stops a partition's records in the same way, and no graph shows whether it will come.

**Left out.**

- FLINK-40475, 40504 and 38454 move the time at which a watermark passes an idle input. The oracle judges by the watermarks that came, so a right job passes either way. As rows, they would have withheld every failure of a job with idleness.
- Bugs that stop a job in plain sight, such as FLINK-38483's restore from an unaligned checkpoint.
- FLINK-40831 and 40842 have the feature and the releases of 40809, and 40858 those of 40841, so each pair is one row.
- FLINK-41066 is in the multi-way join, which no trial hosts.

Only three rows have been seen on a real release or with the fix's classes: 35886, 30687 and 40809. The others rest on their commits.

## A team's own jars

`pipeline.flink-jars` is the cure for every row of the table, and for the bugs that it lacks. On the real jars of 1.20.1, the script with a `FILTER` fails 8 of 8 trials with 16 large payments for 6, and its twin passes 8 of 8.
1.20.0 does not link: it lacks `StreamPartitioner.disableUnalignedCheckpoints`.

| Option | |
|---|---|
| A folder that an operator adds to each worker | A trial would no longer follow from its spec and jars, and two workers could disagree |
| Take Flink's jars wherever `pipeline.jars` has them | Many fat jars bundle a Flink by mistake, which their cluster ignores |
| Replace only the jars that are given | 2.3.1's runtime with 2.3.0's join would be called 2.3.1, and the join's bug would fail a right job again |
| **A key of its own, whose jars replace all of the host's Flink** | Chosen |

The jars are the last of a release's own, so they travel, expire and count for a commit's identity as any jar does. They are loaded as a host is, and not as a job is. A runner keeps that loader, so it stays compiled.
Only Maven's jars of 1.20.1 and 2.2.1 have run. `flink-dist` did not resolve, so no real `lib` folder has been tried.

## Flink 2.4

The first patch for it compiled the host against 2.4, which would have meant a third host of 85 MB. But 2.4 only adds methods to interfaces that the host implements, and a class may have a method that its interface lacks.
So the host for 2.3 has four more, and runs on 2.4's jars as it does on 2.1's. That costs 42 MB. The shaded libraries stay 2.3's.

- `getWriterConsumerParallelism` was "unknown" in that patch. Flink would then have kept a forward edge after the autoscaler scaled its receiver, and a job that counts on order would have passed. It now says whether a task has several receivers.
- `getKeysAndKeyGroups` is left out. Only the State Processor API calls it.
- The planner's counter of split methods became a thread's own.

A build that ran every job for Flink 2 on 2.4 was compared with the usual one on 196 verdicts of 101 jobs of the corpus. Half the digests differ. Nine seeds were judged otherwise:

- Three broke down with "a task left a parcel unread". In 2.4 a lookup with a full queue makes its task stop reading. The operator now always says that it is available, and waits for room inside the call, as before. 16 of 16 seeds then pass.
- Six were seeds of planted bugs that showed otherwise, in either direction. Over 16 seeds, the two jobs that turned fail 8 and 3 times on 2.4, and 8 and 5 times on 2.3.

The smoke test of the first patch had passed 132 trials and met none of this, since its job had no lookup.

## Which classes choose the host

A shared library's unused class for Flink 1 moved a job for 2.3 to 1.20, since every class under the job's top package counted.

| Option | |
|---|---|
| Run `main` on 2.3, and fall back if it does not link | A function may first link in a task, and the cold start would be paid twice |
| Classes that are named from the entry point on | A class of helpers with one unused method for Flink 1 still counts |
| **The same, but a static method counts only if it is called** | Chosen. Flink may call any other method of a loaded class |

If what `main` reaches fits both hosts, all the connectors' classes decide, since SQL and reflection find theirs with no call. Whether a job gets the Table API still goes by all its classes: that changes no row, and a job that lacks it is refused.

## An upgrade between two Flinks

`--upgrade-from-deployed` refused any other minor release, though 1.18 and 1.20 run on one host. The commit that moves a team to a new Flink was the one that went untested.
The previous release now keeps its own `flink-version`. It runs on the new host, and that is listed as assumed. Its Flink's known bugs bar nothing, since the upgrade is often their cure.

## The JDBC connector 4.1

Its sink parses its statement with OpenLineage's native library, only to name the table in Flink's lineage graph. A class of the overlay answers that connector as the library does when its native code is absent. Any other caller is still refused, since it may need the answer.
