# Journal

One page for each design decision: the problem, the options with their numbers, and what went wrong. Its figures are those of their
day, and it may name modules and classes as they then were. [The manual](../README.md#pages) has today's.

## The idea and its checks

- [A query as the oracle](a-query-as-the-oracle.md)
- [The baseline for timing](baseline.md)
- [Comparing a job with itself](comparing-a-job-with-itself.md)
- [Checking the fixes of 0.6.0](checking-the-fixes.md)
- [The planted bugs and the examples on 0.6.0](rates-of-0.6.0.md)
- What was suspected of 0.5.0, and tried: [cluster](suspects-cluster.md), [guard](suspects-guard.md), [machines](suspects-machines.md), [oracle](suspects-oracle.md), [time](suspects-time.md), [systems](suspects-systems.md), [hosting](suspects-hosting.md), [gate](suspects-gate.md), [schemas](suspects-schemas.md)
- [A review for false passes](design-review.md)
- [A graph of stages: the job says when, the contract says what](graph-of-stages.md)
- [Executing a trial again, where the first judgement rests on too little](judging-twice.md)
- [Executing a trial again over a longer span](longer-spans.md)
- [The last row of an upsert](last-row-of-an-upsert.md)
- [How the oracle knows a late event's route](late-routes-without-trusting-the-pipeline.md)
- [Lineage is one invertible long](lineage-in-one-long.md)
- [What the simulator knows of a task](one-task-interface-for-two-engines.md)
- [Rows without lineage, and a result that was not stalled](rows-without-lineage.md)
- [A model that is given the arrivals](sequential-model.md)
- [One definition, and every value a long](spec-values.md)
- [A fail under a model must rule out every order of the timers](timer-races.md)
- [Results as data](typed-results.md)
- [What a pass covers](what-a-pass-covers.md)
- [A query means what Flink means](a-query-means-what-flink-means.md)
- [Judging a trial past its first finding](judging-past-a-finding.md)
- [Timers that clear state](timers-that-clear-state.md)
- [One deadline for each row](one-deadline.md)
- [One ledger for all contracts](one-ledger.md)
- [One loop of executions](one-loop.md)
- [Outlasting the contract's durations](outlasting-durations.md)
- [Digits below a millisecond, in one execution](fine-digits-in-one-execution.md)
- [A seed draws its span](seeds-draw-spans.md)
- [Tokens, teams and authorities in the log](credentials-in-the-log.md)
- [Stages in flat rows](flat-stages.md)
- [Taking Flink's SQL as a query](flink-sql-as-a-query.md)
- [Hooks, copies and lineage, for jobs other than `flink-risk`](hooks-and-copies.md)
- [Isolating runners](isolating-runners.md)
- [A model is played once, and a comparison lets go](model-played-once.md)
- [Running a query: Calcite's expressions, in steps of our own](query-engine.md)
- [Ten jobs, and their rooflines](the-ten.md)
- [Chains of jobs](chains.md)
- [An input is a log, whoever wrote it](inputs-as-logs.md)
- [Checking processing time](processing-time.md)
- [Timers and sessions in rows, and what reading ahead is worth](timers-and-sessions-in-rows.md)
- [The published figures of 0.5.0 and 0.6.0](published-figures-of-0.6.0.md)

## Finding bugs

- [The first run found a deadlock in the correct pipeline](alignment-deadlock.md)
- [Ten bugs that the checks were not built for](blind-bugs.md)
- [Holding the watermark on a boundary](boundary-probes.md)
- [Aiming a checkpoint at a window's boundary](checkpoint-on-a-boundary.md)
- [Why aiming wins 17-fold on `gap-loss`, and not 1,000-fold](detection-baseline.md)
- [Wrong jobs that were written without sight of the simulator](jobs-written-blind.md)
- [Planted bugs live outside the correct code](planted-bugs-as-subclasses.md)
- [A frozen corpus of verdicts](frozen-corpus.md)
- [Tests in two tiers](tests-in-tiers.md)
- [A manual by task](the-manual.md)
- [What a newcomer could not follow](what-a-newcomer-could-not-follow.md)
- [Generated Flink jobs](generated-jobs.md)
- [Measuring a spec on its own job](strength.md)
- [The last check of 0.7.0](last-check-of-0.7.0.md)
- [The planted bugs' rates in 0.7.0](rates-of-0.7.0.md)

## The simulated world

- [Making events cheaply without storing them](event-generation.md)
- [A failure restarts its region, not the job](failover-regions.md)
- [A database under the job's own SQL](jdbc-on-h2.md)
- [Inputs as Kafka has them](kafka-inputs.md)
- [Where to cut Flink's Kafka sink](kafka-stand-in-producer.md)
- [Time zones, locales and hashes that differ](machines-that-differ.md)
- [Outages, and the clock that time-outs go by](outages-and-time-outs.md)
- [Running a sink that a team wrote for itself](own-file-sinks.md)
- [Upgrades from another jar](previous-release.md)
- [Protobuf inputs, described as Avro](protobuf-as-avro.md)
- [What a record's timestamp is](record-timestamps.md)
- [Output records, racing calls and replaced sinks](records-and-racing-calls.md)
- [Restoring an older checkpoint](rewinds.md)
- [Rows that are read back from files and tables](rows-read-back.md)
- [Where a Kafka source starts](starting-offsets.md)
- [The real Kafka source](the-real-source.md)
- [Unaligned checkpoints, on Flink's aligned code](unaligned-checkpoints.md)
- [Watermark alignment](watermark-alignment.md)
- [Backends, lookups, lost watermarks and options](what-a-cluster-chooses.md)
- [Aiming inputs at the contract's boundaries in value](aiming-at-values.md)
- [Inputs that delete](changelog-inputs.md)
- [A small MySQL that is held to the real one](mysql-interpreter.md)
- [The real PostgreSQL in a trial](real-postgres.md)
- [Debezium's changelogs](debezium.md)

## Hosting Flink

- [The Flink host and Avro, against their sources](flink-and-avro-sources.md)
- [Flink's tasks on the simulator's thread](flink-hosting.md)
- [Lineage through a Flink job that knows nothing of it](flink-lineage.md)
- [Lookups, rules and later watermarks on one thread](flink-lookups-and-rules.md)
- [What public jobs and older jars taught the host](flink-public-jobs.md)
- [Fifteen public jobs, from a jar and a sample](fifteen-public-jobs.md)
- [SQL jobs, and a window in two phases](flink-sql.md)
- [Two Flink releases, and connectors that we do not model](flink-two-releases.md)
- [Following records through a gap before the window](lineage-by-values.md)
- [The guard against Flink's lost watermark leaked while idle](watermark-guard.md)
- [A SQL job is planned by its own release](planned-by-its-own-release.md)
- [The team's Flink, and the host](the-teams-flink.md)
- [A SQL script as a job](sql-scripts.md)
- [Asynchronous state](asynchronous-state.md)
- [A script's lookups, files and expiring state](sql-lookups-and-files.md)
- [Nexmark's q19 fails on the heap, and the fault is Flink's](top-n-race-in-flink.md)

## Replaying exactly

- [Patching `java.base`](jdk-patch.md)
- [Keeping the harness with its commits](keeping-the-harness.md)
- [A library's thread pools](library-pools.md)
- [Losing static state without losing compiled code](static-state.md)
- [The ways round the rewriter](ways-round-the-rewriter.md)

## Explaining a failure

- [Grouping a run's failures by cause](causes-by-idle-workers.md)
- [Naming a cause without knowing the bug](causes-from-experiments.md)
- [Pages that stay up, and a timeline that fits](live-pages.md)
- [Shrinking a trial of two million events](shrinking.md)
- [Naming the operator at fault](the-operator-at-fault.md)
- [Finding the line at fault](the-line-at-fault.md)
- [Twenty planted mistakes](twenty-planted-mistakes.md)

## The replicated log

- [A search that delays the real threads](delay-search.md)
- [Saving again in 3 s, and in 10 s after a full stop](failover-in-time.md)
- [Kafka, Ratis and RocksDB, against the releases in use](pinned-kafka-ratis-rocksdb.md)
- [Ratis's core, over our own connections](raft-transport.md)
- [Report for Ratis's maintainers: two leaders in one term](ratis-election-report.md)
- [A node distrusts its disk after every start](rejoin-gate.md)
- [Restarting in a bare majority](a-lost-site.md)
- [Starting and electing on a disk of 20 operations a second](slow-disks.md)
- [Two leaders in one term: patch Ratis's election at build time, and count the votes again](two-leaders-in-one-term.md)
- [Upgrading in any order](upgrade-order.md)

## The cluster

- [A client that can leave a silent leader, and TLS everywhere](client-failover-and-tls.md)
- [Checking the promises from outside](fault-suite.md)
- [An outside record of 0.9.0](an-outside-record-of-0.9.0.md)
- [Leaving nothing behind](leaving-nothing-behind.md)
- [One bad machine](one-bad-machine.md)
- [A commit that was only refused gives up its label](refused-labels.md)
- [Leases are soft, and blame needs witnesses](scheduling-and-blame.md)
- [Simulating the cluster](simulating-the-cluster.md)
- [Telling a stuck trial from a slow machine](stuck-trial-or-slow-machine.md)
- [A verdict is one row, and a run's status is another](verdict-storage.md)
- [The watchdog blamed the job for the oracle's work](watchdog-and-the-oracle.md)
- [One recheck in a clean JVM](clean-recheck.md)
- [One cluster version](cluster-version.md)
- [The previous release is what was deployed](deployed-release.md)
- [Waiting earns a place](waiting-earns-a-place.md)
- [Labels with equal content share their verdicts](shared-verdicts.md)
- [Dividing the fleet among teams](fair-share.md)
- [Charging for a change of commit](charging-for-a-change-of-commit.md)
- [The tail of a run with one trial a core](tail-of-a-short-run.md)
- [A day's traffic, on one machine](a-days-traffic.md)
- [Workers that leave](leaving-workers.md)
- [One stream for each worker](one-stream.md)
- [Busy cores and large fleets](busy-cores-and-large-fleets.md)
- [State as teams use it](state-as-teams-use-it.md)

## The speed of a trial

- [Taking a quarter off the reference trial](columns-and-cache-misses.md)
- [The figures of 0.4.0](figures-of-0.4.0.md)
- [A cheaper seed without shortcuts, that checks the same](flat-heap-timers.md)
- [Keyed state as rows of arrays](flat-keyed-state.md)
- [Why a standard Flink trial stays at 0.7 of 0.4.0's](flink-memory-limit.md)
- [What a Flink trial and a Flink commit wait for](flink-per-trial.md)
- [The path of a record through a Flink trial](flink-record-path.md)
- [The host's share of a warm trial](the-hosts-share-of-a-trial.md)
- [A state backend built for simulation](flink-state-backend.md)
- [Doing once for a group what was done for each event](groups-of-events.md)
- [JSON records, JSON rows, and comparing them](json-rows-and-comparisons.md)
- [A spill whose writes are linear](linear-spill.md)
- [What one run may cost another](loops-and-tails.md)
- [Comparing the same jar with a real MiniCluster](minicluster-baseline.md)
- [Snapshots of window state that copy nothing](pipeline-snapshots.md)
- [Taking a fifth off a small trial](small-trials.md)
- [Spilling what is live](spilling.md)
- [Fitting ten standard trials into one heap](tenfold-trial.md)
- [Where the example pipelines spend their time](toolkit-hot-paths.md)
- [A trial waits for memory](waiting-for-memory.md)
- [What a trial spends before and around the job](around-the-job.md)
- [Records in flight stay objects](records-in-flight.md)
- [What a record pays for in the oracle](the-oracles-path.md)
- [What the ten jobs' trials share](profiles-of-the-ten.md)
- [The speed of SQL trials](sql-speed.md)
- [A SQL seed is executed once](a-sql-seed-is-executed-once.md)

## The speed of a commit

- [A runner that seemed to leak](a-runner-that-seemed-to-leak.md)
- [A thousand workers, started together](a-thousand-workers.md)
- [What a cold runner costs](cold-runners.md)
- [A commit on 400 machines](four-hundred-machines.md)
- [Jars travel as chunks of sorted entries](jars-as-chunks.md)
- [A runner's JVM flags](runner-flags.md)
- [A limit on recursion that costs libraries nothing](stack-depth-without-counters.md)
- [What a new runner costs, and what was taken off it](new-runners.md)
- [What an engineer waits for: `check` and a local run](small-runs.md)
- [How much memory a runner gets](runner-memory.md)
- [One slow worker set the pace of every fetch](slow-peers.md)
- [Workers start without the jar](sparse-jars.md)
- [Starting quickly](starting-quickly.md)
- [A blank worker beside a queue](blank-workers.md)

## Adopting it

- [Adopting Tidemark: the extension, `init`, and a first-time user's job](adoption.md)
- [`init` learns from what the job does with sample records](init-learns-by-sampling.md)
- [Known problems](known-problems.md)
- [What a main method may do](what-main-may-do.md)

## Decisions and checks of 0.8.0

- [A query knows its script's tables](a-query-knows-its-tables.md)
- [A query on each Flink](a-query-on-each-flink.md)
- [A script is held to its tables](a-script-is-held-to-its-tables.md)
- [Checks that were loosened](checks-that-were-loosened.md)
- [Tightening the simulated cluster's promises](tightening-the-simulation.md)
- [A finding is confirmed before it is saved](confirming-findings.md)
- [Verdicts belong to a content, and failures to a build](failures-belong-to-a-build.md)
- [The long fault runs of 0.8.0](fault-runs-of-0.8.0.md)
- [Gating a team's job, with and without a known problem](gating-a-teams-job.md)
- [Generated jobs in other shapes](generated-shapes.md)
- [A `GROUP BY` into PostgreSQL that ends with a rolled-back row](group-by-ends-rolled-back.md)
- [A guard that is refuted restarts the job, and does not stop it](guard-gives-its-watermark-up.md)
- [The last check of 0.8.0](last-check-of-0.8.0.md)
- [The reproducers of 0.8.0's bugs, on 0.9.0](the-reproducers-of-0.8.0-on-0.9.0.md)
- [The fault runs of 0.9.0](fault-runs-of-0.9.0.md)
- [What is left over, and has no test yet](left-over-in-0.8.0.md)
- [What a standard trial needs in 0.8.0](memory-of-0.8.0.md)
- [A query's conditions are drawn for, and then observed](met-conditions.md)
- [Which notes beside a pass can hide a wrong job](notes-beside-a-pass.md)
- [Old reproducers that no longer run, and their tests](old-repros-and-their-tests.md)
- [A runner serves one commit](one-commit-per-runner.md)
- [One rule decides what is green](one-rule-for-green.md)
- [The promises that the manual had dropped](promises-that-the-manual-dropped.md)
- [The planted bugs' rates in 0.8.0](rates-of-0.8.0.md)
- [Dumps from the real kcat, and files as people save them](real-dumps-and-variants.md)
- [When recorded records come, and where the faults fall](recorded-arrivals.md)
- [Rougher inputs, which leave saved cases alone](rough-inputs.md)
- [The predicted siblings and the leads of SQL and logs](suspects-sql-and-logs.md)
- [A trial decides whether the deployed release keeps the contract](upgrades-across-contracts.md)
- [What the fixes of 0.8.0 cost](what-0.8.0-costs.md)
- [Faults that no trial has, and why no job is refused for them](what-no-trial-has.md)
- [Where the host alters a job](what-the-host-alters.md)
- [What the oracle cannot decide](what-the-oracle-cannot-decide.md)

## Decisions and checks of 0.9.0

- [Drafts take what the connectors know](drafts-from-connectors.md)
- [Life cycles of keys](life-cycles-of-keys.md)
- [Growing a sample of real records](samples.md)
- [Elements from their type](elements-from-their-type.md)
- [Tables that a job reads](tables-that-a-job-reads.md)
- [Sweeping the right jobs](sweeping-the-right-jobs.md)
- [Faults that operators cause](faults-that-operators-cause.md)
- [A commit is what a trial sees](a-commit-is-what-a-trial-sees.md)
- [A verdict is reused if nothing that its trial read has changed](reuse-by-what-was-read.md)
- [Every commit is held to rows of failures, when it runs or is read](rows-of-failures.md)
- [A run's outcome does not depend on who leads](an-outcome-is-stored.md)
- [CI in two parts, side by side](ci-side-by-side.md)
- [An executor's work runs later](executors-run-later.md)
- [Executors stall](executors-stall.md)
- [Founding is a step that is taken once](founding.md)
- [The guard restores its watermark by a name, and guesses nothing](guard-with-a-named-timeline.md)
- [Idleness under a comparison](idleness-under-a-comparison.md)
- [Mutants of the contract measure `values`](mutants-measure-values.md)
- [A scene may use what a script's column allows](what-a-column-allows.md)
- [One rule over executions confirms a failure](one-rule-confirms-a-failure.md)
- [One rule for static fields](one-rule-for-statics.md)
- [The hour that summer time skips](summer-time.md)
- [The end of a trial overtakes nothing](the-end-of-a-trial.md)
- [The spec says it, or the run does not pass](the-spec-says-it.md)
- [Where the time of a gate goes](where-the-time-goes.md)
- [Timing releases side by side, on a machine that drifts](side-by-side.md)
- [Formulas past 64 bits](wide-formulas.md)
- [A chart for Kubernetes](a-chart-for-kubernetes.md)
- [Results that people read](results-that-people-read.md)
- [State that grows](state-that-grows.md)
- [The whole gate, on separate machines and under faults](the-whole-gate-under-faults.md)
- [One room for each thing](one-room-for-each-thing.md)

## Decisions and checks of 0.10.0

- [The dearest seeds of `velocity`](the-dearest-seeds-of-velocity.md)
- [New runners in a burst of full-size jobs](new-runners-in-a-burst.md)
- [What the oracle pays beside a model and its stages](calls-into-models.md)
- [Cheaper copies of state, and why they are not lazy](cheaper-copies-of-state.md)
- [A lost history is played on a copy of the model](lost-histories-on-a-copy.md)
- [PostgreSQL's round trips](postgres-round-trips.md)
- [A query by slices and by keys](query-slices-and-keys.md)
- [The size of an execution that Tidemark adds](sizes-of-added-executions.md)
- [Keys, timers and snapshots of jobs that we had not tuned to](state-of-untuned-jobs.md)
- [The shop's five jobs, beside 0.9.0](the-five-beside-0.9.0.md)
- [The shop's five jobs, on separate machines](the-shop-on-separate-machines.md)
- [Jobs to time that nobody had tuned](the-shops-jobs.md)
- [Unseen jobs at the gate's size, on 0.9.0](unseen-jobs-on-0.9.0.md)
- [What the fixes of 0.10.0 broke, and how that was found](what-the-fixes-of-0.10.0-broke.md)
- [What the fixes of 0.10.0 cost a trial](what-the-fixes-of-0.10.0-cost.md)
- [A member that was declared gone, and was only away](a-member-that-was-only-away.md)
- [An input that ends early](an-input-that-ends-early.md)
- [Steps are counted where they happen](counting-steps-where-they-happen.md)
- [Outages that last through restarts](outages-through-restarts.md)
- [Copies of samples that belong together](samples-across-inputs.md)
- [The guard's contract](the-guards-contract.md)

## Bugs

[Each bug has a page](bugs/README.md).
