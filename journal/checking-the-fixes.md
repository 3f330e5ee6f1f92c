# Checking the fixes of 0.6.0

Models that had written none of the code tested 0.5.0, and then a build with most of the fixes. All ran on one machine of 32 cores under a load of 40 to 190, so no time limit was judged.

| Build | Record of clients under kills, pauses and cuts | Saved verdicts, from **stub** workers | Broken rules of safety |
|---|---|---|---|
| 0.5.0 | 3 and 5 coordinators | 155,165 | None |
| In progress | 3 coordinators; 5 coordinators | 59,354; 50,011 | None |
| In progress | Mixed with 0.5.0, through 8 upgrades and 5 steps back | 58,460 | None |

Each record left two or three runs unended after its short drain. Those that were examined waited for a second witness, or were commits that the load poisons on purpose.

Of the seven bugs that the second look found, six had been made by a fix: two by the landmarks, two by the guard's forgetting, and two by the stand-ins for JDBC and Kafka. The guard's taught the most. A change to what we tell
users to deploy also changes what a right job is, and the oracle and the workload must move with it.

## Tests that were changed

A model that had not changed them read each against its old form.

| Test | Why the old one was wrong |
|---|---|
| `JointMembershipTest` | [It demanded one of two legal outcomes](bugs/joint-membership-test-flakes.md) |
| `NoWindowIT` | It needed a restore with state, and relied on [a pin that struck early](bugs/pinned-fault-strikes-early.md) |
| `StartingOffsetsIT`, `FileSinkIT`, `ConnectionTest` | Each asserted one of the bugs |
| `PreviousReleaseIT` | With unaligned checkpoints it needed a rollback among 21 seeds, which the old plans gave by luck. That row keeps its seeds and its other assertions, and gets its rollback from a pin. The aligned rows are as they were |
| `ReleasedDataTest` | It held 0.6.0 to [a time in the queue that 0.5.0 had wrong](bugs/running-called-queue.md). For such a run it now asserts the mended phases |
| `rolling-upgrade` | It passed while the leader of 0.4.0 said `pass` for an untested run |

The reader refused the first forms of `PreviousReleaseIT`, which drew seeds until one fitted, and of `ReleasedDataTest`, which took any split of the time. It also found that `rolling-upgrade` had become looser for 0.5.0. Each now has the form that it asked for.

## The third look

Five more testers found 28 bugs. At least three of those had been made by a fix, and 16 were near variants of a mended one. One of them recorded 70,550 **stub** verdicts under 65 faults, and 976 real Flink verdicts under 72, on a build before
their fixes. The first record broke no rule, and each real verdict equalled that of a calm run. The four-second absence of a sound worker, which no record happened to combine with a sick one, did [fail a right job](bugs/sick-worker-confirms-itself.md).

Another model read the tests that changed with those fixes, though not all 94 files. It accepted `SchedulerTest`'s ten witnesses, the steady source of `RealBugsIT`, `FileSinkUpgradeIT` and the rest, but for one.
`PreviousReleaseIT` with unaligned checkpoints now meets [a loss that Flink has too](bugs/watermarks-in-flight-not-replayed.md), and had allowed it in every seed with a rescale. As the reader asked, it allows one seed in twenty.

## The long runs

Each ran once, on a build in progress. The fault suite had 8 cores to itself, but shared the disk and the memory with builds at a load of 60 to 190.

| Run | The five promises, and the Flink gate | Time limits |
|---|---|---|
| 500 faults on 3 coordinators, seed 9203: 2,564,405 **stub** verdicts and 2,701 real | Held | **Missed twice.** 6.7 s was [a bug](bugs/uncallable-leader-takes-no-jars.md), since mended. 3.9 s followed a kill two seconds into the load, when every JVM was cold |
| 500 faults on 5, seed 9205: 3,426,032 **stub** and 2,937 real | Held | **Missed five times.** Three returns of a majority took 11.3 to 11.6 s, where 10 are allowed. Two losses of the leader took 3.4 and 7.0 s, where 3 are |
| `rolling-upgrade` from 0.4.0 | Every rule held | Not judged |

In the 7.0 s, the three members that were left took five seconds to elect a leader, and logged nothing meanwhile. A vote that waited for the shared disk would look so, and so would split votes. We do not know which it was, and did not trace the other four.

`rolling-upgrade` from 0.5.0 broke three rules, and held the rest. Those three demanded that an old commit can be neither replayed nor finished before `add-harness`. That is right for 0.4.0 alone: 0.5.0 keeps a copy of itself, and the
manual promises that it is used. For such a release the script now demands the exact replay and the finished run.

### Two more runs on 5 coordinators

The three slow returns above had a cause of my own making. I had started the suite by hand, on a release without `tidemark prepare`, which its script always runs. Five cold starts then cost 23 CPU-seconds, against 11 to 20 with it. Prepared, 0.6.0 starts as quickly as 0.5.0.

| Seed 9205 | The five promises, and the Flink gate | Time limits | Its 8 cores |
|---|---|---|---|
| 3,967,848 **stub** verdicts and 2,676 real | Held | **Missed eight times,** once by 31 s for 10 | Six busy runners of another job shared them throughout. I noticed that only afterwards |
| 2,705,724 **stub** and 2,578 real, on later code | Held | **Missed once,** by 12.4 s for 10. The worst of 110 losses of the leader took 2.0 s | Watched every 2 s. They were free of other work in 87% of the looks, but had 9 to 25 other threads during the miss |

The worst return of both runs was of one kind: all five are killed, and two come back on old disks. The new leader then checks and sends two snapshots while it is still cold. Those checks are new in 0.6.0, so the miss may be partly ours. No run has yet had the machine to itself.

## The fourth look

Five more testers found 21 bugs, three of them of rank 1. The last two tried the newest fixes: two of their four finds were gaps in those, and two had been made by them. Records of clients on 3 and on 5 coordinators (172,293 **stub** receipts and 3,880 real verdicts, under 156 faults)
broke no rule. The one on 5 left four runs unended after its drain: three got one recheck in 30 s, apparently behind a looping commit. Both were made before these fixes. None of 16,779 calls over the whole matrix of rights was answered wrongly.

The simulated cluster ran seeds 0 to 99,999 with no breach, before the last change to how it counts machines.

A model read the changed tests again. It refused `OldCaseIT`, whose right job had gone from a pass to a refusal, so [that bug](bugs/rare-old-case-passes.md) stays open. It also named three pages that said "fixed" while a wrong job still passed. Two of those gaps are now bugs of their own.
The third was only suspected, and [proved real](bugs/merged-backlogs-pass.md): the loss in an unaligned rescale if watermarks are made after a shuffle.

`BrokerFidelityIT` failed once in a full build: the real broker fenced a repeated commit, which it otherwise takes. By the bytecode of client 4.2, a resumed producer that has already learnt of transactions of version 2 upgrades itself
after its commit, which should raise the epoch. Whether it has learnt that is a race with its own network thread. That test now has a broker of its own with `transaction.version=1`, and the same assertions. I did not force the race.
On Kafka 4 a job meets that fence after a restore, and the simulated broker [never gave it](bugs/repeated-commit-never-fenced.md). With that mended, the test is back on a stock broker too.

## Not run on 0.6.0

The fault suite on a quiet machine, and the cost of the fixes in a trial's time.
