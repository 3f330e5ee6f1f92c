# Checks that were loosened

A model that had changed none of these checks judged each: could the change hide a bug? **Run** marks a row whose old form was put back and run. The others were read.
One old form failed, that of `RunawayIT`, and no row showed a new wrong verdict.

## Changed for 0.8.0

| Check | The change | Judgement |
|---|---|---|
| `MemoryIT` | Excluded upgrades | **Run; made stricter.** The trial fitted its heap, and the run was inconclusive only for lack of an upgrade. It now pins one, and passes in the same heap |
| `GraphAgreesWithNaiveJobTest` | Some random graphs count as wrong | **Run; made stricter.** A graph's own finding could stand in for a planted mistake that was missed. It no longer counts, and all are still caught. A moved update is checked both ways. A filtered one is only allowed, and rests on `RollUpTest` |
| `AuthenticatorTest` | Asserts a predicate, and no answer | Weaker alone, and that [hid a bug](bugs/follower-redirects-a-wrong-password.md). `AccessTest` now has the 503 and the 401 |
| `RunawayIT` | Two trials, for three | **Run; strict again.** It has three, with [a leak that differs in every execution](bugs/inquest-test-rests-on-order.md) |
| `PlantedMistakesTest` | Three mistakes follow moved code | As strict, with two more. The hidden alarm is planted where the gate reads it |
| `WarmJvmTest` | Five trials in the interpreter, for 40 | Harmless. Nothing is compiled there, and the compiled mode keeps 40 |
| `JarIntakeTest`, `ReleasedDataTest` | An argument; more cases | Stricter |
| `DeployedIT` | Another contract exits with 1, for 0 | Stricter. The old form asserted a false pass |
| `ConsumerSettingsIT` | `check.crcs` is `false`, and not a class's name | As strict. Kafka refuses the old value |
| The job of `OrdinaryJobsIT` | Creates a topic only if it is missing | Right. Kafka refuses a second creation, so the old job was wrong |
| `WatermarkGuardIT` | The bare operator is told of a lenient window; no restarts | As strict: that control must still lose events. The rest is stricter |
| `CleanRecheckTest` | Dropped an alarm, and allowed 11 s for 7.75 | Hid two bugs, since mended. Both assertions are back. It counts four clean JVMs for one, by design |
| `Promises`: unconfirmed results | Any result of a seed that has failed may wait | Follows from the second witness. `Corroborations` bounds it, but only while no fault is active |
| `Promises`: erratic jobs | Their runs could be abandoned | Hid a bug, since mended. The exception is gone |
| The fault suite's `RunRules` | Any ended run of a failed commit must fail, unless refused | Stricter, and it is the manual's rule |
| Its `Doors` | A token alone does not open `gone` | As strict. Nothing tried a member's key with a lesser token; **`MayStopTest` now does** |

## Changed later for 0.8.0

Another model, which had changed none of these either, read them in their final form. It ran none, and changed none.

| Check | The change | Judgement |
|---|---|---|
| The fault suite's `VerdictRules` | An exception, or a result of a seed with a provisional finding, may stay unconfirmed | Looser, as the second witness requires. Any other conclusion may not wait. **Run; made stricter.** An undisputed finding may not stay unconfirmed for three workers while its run goes on. The suite's stubs send no provisional findings, so they were changed to for two runs of three minutes: 111 waited, and none too long. An exception or a disputed finding is still bounded only by the run's end and by the simulation's `Corroborations`, since an election begins their count again |
| Its `Event` and `Calls` | Record whether a result was provisional or thrown | Harmless. Both come from what was sent, and not from the answer |
| Its `CheckerTest` | Two arguments | As strict. It now tries both sides of each exception in `VerdictRules`, and of its bound |
| The simulation's `pom.xml`, `Sweep` and `LogMember` | The version; seeds of ten digits; `fillVacancy` is not modelled | No check changed |
| `WorkerNode` | Any runner that was used counts as shared | Stricter: fewer executions count as clean |
| `Promises` | No finding may be saved against a right job | Stricter there. **It still accepts** a throwing job's abandoned run, with one sound worker of several known. That is [an open bug](bugs/sick-machine-is-believed-alone.md), with a test that is expected to fail. **Run** without that exception, 2 of 1,500 histories break it (seeds 247 and 498), so it stays |
| `GraphAgreesWithNaiveJobTest` | A dropped row takes its updates along | Right, since a later update would mend the loss. Over 80% of graphs must draw no finding. The row above still holds |
| `RunawayIT` | `drift` for `leak`; two more cases | As strict, with three trials and three alarms. `leak` keeps its own case |
| `UnrulyPipeline` | A leak drops about 60 records, for one | A coarser leak, so that two executions do not agree by chance. The assertions are the same, but no longer try a difference of one record |
| `LatenessTest` | Before sessions, a record counts from 15 minutes behind, and not at 10 | Pins both sides of a deliberate limit. **It accepts** [a smaller shift](bugs/guard-misses-shift-outside-the-assigner.md). The stricter rule [broke a sound job](bugs/backlog-refutes-a-sessions-watermark.md) |
| `BindingsIT` | Three right jobs vouch for their source | A cost to right jobs, which the changelog names. `GuardedJobsIT` asserts that a run is inconclusive without it |
| `WatermarkLagIT`, `LateRowsIT` | One case of each assumes a topic that takes future stamps | Right: [Kafka 4 refuses those rows](bugs/kafka-4-refuses-future-timestamps.md). The wrong twins' assertions are the same |
| The job of `InputFidelityIT` | Drops a record with a word for its time | Right. Its contract drops unreadable records, and the old job took that time for 0. The expected payments are the same |
| `TaskClocksTest` | A first read may be 1 ms ahead | Right, since [a tick is the machine's](bugs/tick-turns-a-machines-clock-back.md). The old form demanded a clock that goes back. All three pairs must occur, in order, and another task's sleep would still show |
| `LostHistoriesTest` | No partner fails if the checkpoint had one | Stricter. The old form asserted a false pass |
| `KeptReleaseTest` | No longer measures the packed copy as it shrinks | There is no such copy now. It demands the very chunks of the packed archive. Nothing asserts that no file is written |
| `ReplacementTest`, `RevisionsTest` | An argument each; more cases | Stricter |
| `FleetSimulation` | Applies contests, and may tell uptime | Nearer to the coordinator. No assertion changed |
| `UnseenLimitsTest`, `SideBySideIT` | Cases that were expected to fail are turned round | Stricter: the limit is met or owed, and no event is lost, for 20 |
| `RecordedBugsIT` | Inconclusive, for a pass | Stricter in its outcome. It dropped the only direct assertion on `Proof.lacksValues` |
| `RealWorld`, `SameRows` | Their topics take future stamps | Stricter. The whole broker used to |
| `ChangedContractIT` | A removed input's codec is gone too; the open bug has another case | Both assertions remain, on a harder job. The removed input with no codec of its own is no longer tried here. The open bug's reason is asked of one trial, for all, but none may restore |

## Changed last for 0.8.0

A third model, which had changed none of these, read them. It ran only the outside checker's test of itself.

| Check | The change | Judgement |
|---|---|---|
| The fault suite's `VerdictRules` and `CheckerTest` | Three workers that agree on a finding may not all be left unconfirmed | Stricter. The stubs send no provisional findings, so it applies only to real workers |
| `Promises` and `Corroborations` | Go over a run's extra seeds too | As strict. They trust the product's list of those seeds, and nothing there tries a pass on other seeds beside a cancelled run's finding |
| The outside record's rule for outcomes | A cancelled run fails if its content did | Changed after it failed. The old rule was wrong: the manual said so before, and `RunRules` agrees. It is still an equality |

## Changed for 0.7.0: trials

| Check | The change | Judgement |
|---|---|---|
| `DurationsIT` | A wrong gap of 45 minutes, for 25 | **Run; restored.** It no longer tried a gap that is too short. It has both, and both are caught |
| `NoEventTimeIT` | A disorder of 10 minutes, for 5 s | **Run; restored.** It has both |
| `HarnessTest` | The invariant breaks in `snapshot` | **Run.** It also passes if it breaks in `read`. Harmless |
| `LateTimersIT` | A hold of 15 minutes passes where no stage has event time | Such a contract sets no deadline, and a right job may delay on purpose. **It now asserts** that the verdict lists the delay as not checked |
| `LongerSpansTest`, long timers | Five seeds in eight outlast a timer | Costs power for each seed. The timer is a target, so a run that never outlasts it does not pass |
| `FineTimesIT`, `FineTimesInLakesIT` | Seeds were picked anew | Harmless. `FineTimesIT` asserts that a run with no such digits does not pass |
| The corpus | Frozen again; keeps only jobs that 0.6.0 judged rightly | It shows changes, and is no evidence that a verdict is right. CI still does not compare with it |
| The generator | Small long joins, two assumptions, and `Beyond` | Hides that a long join over few keys is slow. The five classes that are not run break no term of their contract. The other two may not pass |
| `MysqlFidelityTest` | Allows a null that is set to null | **Hides a real difference,** in the count of changed rows and in `ON UPDATE`. Not mended: MySQL compares the bytes behind a null |
| `AgreesWithFlinkTest` | No times before 1970, or folded NaN or `FLOAT` | **Hides real differences.** Not mended by this audit |
| `ModelThresholdsTest` | Seeds 0 to 5, while seed 10 missed | **Run** with `-Dseeds=40`. All pass now. That took a minute, so CI keeps six |
| `ArithmeticTest` | `AVG` past 64 bits is exact | Asserts a value where it asserted a stop. No looser |
| `init` | Copied the sink's guarantee | [Hid a bug](bugs/draft-copies-weak-guarantee.md), since mended |
| `compare` | A job that sets one task is not rescaled | [Right](bugs/one-task-compared-with-a-wider-run.md). Lost state still fails, and other contracts rescale it |
| Reproducers | Two changed jobs, one weaker port, a larger disk, three not ported | See [their tests](old-repros-and-their-tests.md) |
| The manual | Its rewrite dropped limits | Not a check, and not compared here |

## Changed for 0.7.0: the cluster

| Check | The change | Judgement |
|---|---|---|
| `Promises`: a correct commit | Could fail if a worker miscomputed | Hid a bug. The exception is gone, and no such finding may be saved |
| `Promises`: abandoned runs | A throwing job's, with one sound worker | **Still accepts** [an open bug](bugs/sick-machine-is-believed-alone.md), whose page shows why no rule can tell the cases apart |
| `Promises`: dropped conclusions | Any unconfirmed crash loop | Follows from the second witness. With two sound workers the run may still not be abandoned |
| `Promises`: two runs of one submission | Counts by label | Follows from shared verdicts |
| `RunRules` | A run fails with its commit | The manual now says so |
| `one-sick-worker` | Other jobs come after the sickness | Fewer orders, but the sickness must strike the job that it can harm. The assertions are the same |
| `rolling-upgrade` | An old commit's open run ends inconclusive | The product changed on purpose. It is no pass |
| The ideal time in `traffic` | Two kinder readings | Hides a missed goal of speed, and no wrong answer. [All three are reported](fair-share.md) |
| `DashboardTest` | A word may span boxes on one line | Harmless |
