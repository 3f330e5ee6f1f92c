# Checking the promises from outside

**Problem.** A trial is deterministic, so a cluster that loses a verdict computes the same one again, and a last read
looks perfect. And giving each stub execution its own digests would turn every honest rerun into a determinism alarm, so
that no run could pass and a false pass could never show.

**Decision.** A stub execution carries a random mark in its coverage cells, which are saved but take no part in
agreement. Reruns agree, runs pass, and the checker still knows which execution it is looking at. The workers also stop
before the last read. A verdict is a write-once register and progress is a chain of revisions, so plain rules over one
clock decide everything, with no search for a linearisation.

Real workers speak TLS, so a relay records them and finds the leader for them. `standard-trials` runs them without it.

**Wrong guess: that a scenario which passes tests something.** I broke the product on purpose, twice. Reads that skip
the log were caught within three partitions. A rejoin gate that trusts one peer passed `amnesia` four times of four. I
held the partition for 2.5 s, and the restarted node was still waiting for its probe of the old leader to time out. At 8 s
the first try lost 74 acknowledged verdicts and broke five rules. Half the runs before 0.2.0 had the short hold; the
real gate has passed the long one eleven times.

## What it found

| Seen | Cause | Change |
|---|---|---|
| 60 of 1,000 standard trials were inconclusive | Their sources never finished | Gone on a later build, which passes on the barrier of an abandoned checkpoint |
| Two blank nodes were not ready after 120 s, at entries 25,182 and 29,843 of 33,257 | The log reached back to its start, so they applied all of it in cold JVMs | A follower that lacks most of the history gets a fresh snapshot |
| A wiped node that had joined as a replacement exited, as "removed from its group" | It held a membership from before it joined, missed heartbeats, and stood for election. Ratis closes such a candidate | Its election timer is held until its log admits it |
| 10 to 17 s to the first save after all coordinators were killed | About 5 s of start-up, and then all since RocksDB's last flush was applied again | The state is flushed after 250 entries and 5 s |
| No leader for 120 s, on three coordinators that had all been replaced | A wiped replacement reached none of the founders in its file. It knew no voters, so none was silent, and its empty log became its floor. It called itself ready 9,000 entries behind, and the next fault took the leader | Probes give no floor until some log names voters |

My first test of the third passed without the fix. Ratis spares a node that is being added, and only a member that is
wiped later is at risk. The second test fails without it. The fix needs reflection, since the timer has no public handle.

That fix was itself wrong, as a reading of it showed. It reset the timer every 50 ms, which Ratis also takes for word
from the leader, so the node refused its vote to every successor. A test that needs that vote got no leader in 60 s. The
timer is now told that an append is under way.

The last row was a hole in safety, though it showed as a stall and lost nothing: the gate stood open on a blank disk. It
took a replacement, wiped later, with every node in its file dead or cut off. Its test fails without the fix.

The checker excused a dropped rerun past the eighth, after the coordinator had lost that cap. It no longer does.

The flush is not shown to meet the limit. A restarted node now skipped 3,346 of its entries, but the comparison was
spoilt: 16.5 s, 17.1 s and one under 10 s before, with three clusters on the cores, and 10.0 and 27.2 s after, with five.

**Open at 0.2.0,** and [mended since](failover-in-time.md). With the flush, five coordinators that were all killed still took over 10 s three times in four, on shared
cores. In the worst, 15.0 s, the JVMs listened after 4 to 6 s; the rest is not traced. Ratis grants no vote to a candidate
that the voter's log does not name, so a node that is catching up cannot help to elect a newer member. And by reading
only: a restarted leader whose state is ahead of its commit index takes no snapshot, so if it needs a nearly blank follower
to commit, it may wait for another member to return.

In the earlier runs, thirteen of 453 failovers took over 3 s. In the worst, 8.8 s, the logs show two new leaders that each lost
office at once, on starved cores. I did not trace the others. A last, short run on quieter cores had none. A follower that wakes
from a long pause must catch up before it counts toward a majority; after 10 s pauses that took at most 2.9 s.

I read `LogReplicator` and `Follower` for a way to lose a write, and found none. The leader keeps a wiped follower's old
match index, but that follower's floor lies at or past whatever the index could commit.

## On separate machines

A kill keeps unsynced writes, so only a loss of power tests that saved means synced. A build from before 0.2.0 kept every
verdict through 13 of them, on three coordinators (451,758 stub verdicts) and on five (580,894). Its longest gaps between
saves, 28 s and 23 s, could not be judged, since nothing recorded when each fault began.

For `7de18d4`, each machine appended the time to two files every 50 ms without a sync, one on the coordinator's disk and one
that the loss of power spared. The first lost lines at every fault, which shows that writes were really dropped, and the
second dated the fault. Polling `/metrics` told who led. Two runs were made, with 956,739 stub verdicts and 30 losses of power. Only the time below was missed.

The faults went round the machines on a schedule fixed beforehand, and took the leader 17 times in 23. Both on the slowest
disks happened to miss it, so an election there after losing only the leader is not measured.

**22.7 s to the first save after all lost power, on disks of 20 operations a second.** The last node took 20.5 s from
its launch to listen, the election 1.6 s, and the first save 0.6 s. The other four waited for it, as the rejoin gate demands,
but had themselves taken about 15 s. Single nodes restarted as slowly on those disks, and in about 4 s on the others. A traced start on
an ordinary disk makes nine syncs in a row before it opens the log's port, which would be 4 to 5 s there. The rest is not
traced; reading the state and the log with a cold cache is my guess. [The trace, and what it led to](slow-disks.md), came later.

### Stalls on the slowest disks

For 0.4.0 I ran a fixed schedule on three and five coordinators at once, at `9bc9a2a` and, shortened to three faults on the slowest
disks, at `9b30a96`. Over three quarters of the unsynced lines were lost, so writes were really dropped. The second time the load had 4 cores, not 8.

At 20 operations a second the times are worse than [before](slow-disks.md#results), and for the first time the limit was missed with only
followers lost: by gaps of 3.8, 7.0, 8.6 and 8.9 s. I guessed that the workers had run out of trials, as most leases came back empty. They had
not: single reports waited 7.6 to 9.6 s for their receipts, under a leader that stayed in office and answered leases. One stall began just before
its fault, and the others over 20 s after theirs, so they belong to the disk and not to the failover. I did not trace them. A snapshot
or a flush that takes the disk from the log would fit, and the state was larger than in the earlier runs: over half a million verdicts.

## A coordinator that ended without a word

Both long runs on the code of 0.3.0 kept every rule but one: once in each, a coordinator ended, and its log gave no reason.
Each did so about 0.2 s after it woke from a pause, so I first suspected the new election timer, and then Ratis's pause monitor.
But a node that takes itself out always logs why, and so does a JVM that crashes or runs out of memory.

The times gave it away. I had started each suite in the background of a shell command that then slept, for 200 s and for
285 s, and the two deaths came 200 s and 287 s into the runs. Two `sleep`s, one of them stopped, showed that the stopped
one gets `SIGHUP` when that command ends. The suite did not record exit codes. It does now, and a run of only `pause`, with
the command ended during the first pause, broke the same rule with code 129. I then ran both seeds again from a command
that ended at once, and changed no limit, timing or load. `faultsuite/run` now gives the suite a session of its own. Ignoring
`SIGHUP` alone would not do, since the `SIGCONT` that comes with it would end a pause early.

## What reading and a real client added

| Tried | Seen |
|---|---|
| A new leader and worker, two followers on 0.2.0, and a failing run | Both followers stopped at `explain-1`, and no one led until they were upgraded. Nothing was lost. The manual had named only one new command, and then said to upgrade every coordinator before any worker. The [leader now asks](upgrade-order.md) |
| A refused commit, two rivals for its label, the leader killed, then all coordinators killed | One rival won, and the other and the refused content were turned away from then on |
| The new routes | The check of rights did not knock at them. It does now |
| `Stage.minority()`, changed from `n / 2` to `(n - 1) / 2` | The same for three and five. Only `--operations` fails a group of four, of which two are no minority |
| A `compare` trial that was inconclusive under faults | A local run with no failing machine gave the same for that seed |

An inquest whose execution differed from the saved verdict raised no alarm, and only left the seed unexplained. Its run had
failed already, so that made no false pass, but it broke promise 2. The worker now reports it like any other execution.

The suite judges only the gaps between saves that fall in a phase. I listed the others of over 2.5 s in the first two runs: six, the longest
4.5 s, all amid a `storm`, which may leave no majority.

## Real jobs and a rolling upgrade

**Problem.** Stub workers say nothing of Flink, of a worker's disk or of the command line. With real jobs, "the correct one
passes" is too weak a rule and too strong: it misses a changed verdict, and a trial may be inconclusive by itself.

**Decision.** `real-jobs` runs every seed again on a cluster without faults, and compares whole verdicts. That told seven
inconclusive trials from the faults around them at once. Two had run out of heap, and five were of `compare`, one of them of the
correct job. The workers' logs show that the full disks bit: 57 fetches and 50 spills failed. A lowered count, a changed verdict and a changed
account, each put into the recorded reads by hand, broke their rules. The checks of `--supersede`, `--fail-fast` and
`--failed-first` came after that first run, and passed alone on the same build (seed 8113).

The correct job's inconclusive trial came from a zombie that slept past the idleness timeout, and is mended. At `9b30a96` the six
inconclusive trials were three of the planted `compare` job, and three of the six that spill, which ran out of heap.

Every run of `rolling-upgrade`:

| From; to | Exit code | |
|---|---|---|
| 0.3.0; `de1cd6b` | 1 | The seeds held. Then the script crashed: I had assumed that a newer client may add trials to an older commit. A new default makes its spec other content, so it is refused, as the changelog says. The script now allows that refusal, and asks through the older client too |
| 0.3.0; `de1cd6b` | 0 | |
| 0.3.0; `e3a9746`, just before the fix of the default seeds | 1, as it should | 100 of 498 submissions got a second run |
| `e3a9746`; `de1cd6b` | 1 | 221 of 497 did. The older build agrees to the newer words, but applies a submission by the old rule. It was never released. The two share their spec, so this run showed a newer client staying on the older harness |
| 0.3.0; `9b30a96` | 0 | |

The fourth row is a limit of agreeing on words: a change to a rule of the log needs a new word, even if no command changes.

## The runs of 0.4.0

No run lost, changed or doubled a verdict, let progress fall, gave a false pass or missed a time limit. Each was
`checks/faultsuite/run --coordinators N --full-disks --seed S`, with its load on 8 cores of a busy 32-core machine.

| Commit | `9b30a96` | `9b30a96` | `de1cd6b` | `de1cd6b` |
|---|---|---|---|---|
| Coordinators; seed | 3; 8203 | 5; 8205 | 3; 8103 | 5; 8105 |
| Minutes | 20 | 21 | 17 | 15 |
| Faults of coordinators; of workers and clients | 504; 625 | 506; 681 | 504; 527 | 512; 468 |
| Verdicts saved: stub; real | 1,214,343; 1,724 | 1,489,060; 1,919 | 980,988; 1,652 | 977,607; 1,478 |
| Leader lost: times; median; worst | 140; 0.9 s; 1.8 s | 110; 0.9 s; 1.7 s | 144; 0.9 s; 1.2 s | 108; 0.8 s; 1.7 s |
| Followers lost: worst | 0.1 s | 0.1 s | 0.1 s | 0.1 s |
| Majority back, from the launch of its JVMs: times; worst | 54; 4.0 s | 43; 5.6 s | 54; 2.1 s | 43; 2.5 s |
| Exit code | 0 | 0 | 0 | 0 |

The suite's million counts acknowledged reruns too, so the runs at `9b30a96` had `--verdicts 1100000`.
"Leader lost" includes a few one-way partitions that the leader survives. Every second coordinator is on a
tmpfs, where a sync costs nothing.

**An operator's work** met every check in three runs on 8 cores, of 74,000 to 134,000 verdicts. On three coordinators from 0.3.0, at
`9b30a96` (seed 8207) and `de1cd6b` (8107), the worst failover took 1.1 s. On five from 0.2.0, at `de1cd6b` (8109), it took 2.1 s.
**With the coordinators, the workers and the load all on 2 cores, the times are missed:** at `4cef96a`, 4 of 7 failovers took 3.3 to
10.1 s, and a return 14.4 s, on a 32-core machine at a load of about 55.

**On separate machines,** no verdict was lost, changed or doubled, no progress fell, no pass was false, and 24 replays gave the
saved digests. **Both time limits are missed on the slowest disks,** so all four runs exit with 1 once their times are judged.
Each coordinator had a virtual machine of 4 cores, after `tidemark prepare`, with a round trip of 25 ms between them. Three and
five coordinators each ran for 15 minutes at `9bc9a2a`, and for 9 at `9b30a96`. From another machine, `--attach` saved 3,284,174 **stub**
verdicts and 4,061 real ones. Power was cut 84 times, dropping unsynced writes: 64 times to one or two machines, and 20 times to
all. `--check --phases` took the longest gap between saves from each fault, or from the last JVM's launch, to the next fault.

| Power lost with: times; worst | Coordinators | The leader (3 s) | Followers only (3 s) | All (10 s) |
|---|---|---|---|---|
| Nothing else | 5 | 4; 1.1 s | 2; 0.1 s | 2; 2.6 s |
| | 3 | 4; 1.2 s | 2; 0.1 s | 2; 2.9 s |
| Clocks that jump, from 3 days back to 200 ahead | 5 | 2; 1.1 s | 4; 0.1 s | 2; 2.4 s |
| | 3 | 2; 1.2 s | 4; 0.1 s | 2; 3.1 s |
| The victims cut off first, so that no connection is reset | 5 | 5; 1.4 s | 1; 0.1 s | |
| | 3 | 5; 1.7 s | 1; 0.2 s | |
| Every disk at 200 operations a second, about 45 ms a sync | 5 | 4; 1.2 s | 2; 0.4 s | 2; 3.0 s |
| | 3 | 5; 1.3 s | 1; 0.3 s | 2; 3.2 s |
| Every disk at 20 operations a second, about 400 ms a sync | 5 | **3.1, 4.1, 4.2, 5.3, 5.3 s** | 2.1, **3.8, 8.6 s** | **12.5, 16.7, 21.8, 23.7 s** |
| | 3 | 2.6, **4.0, 4.0, 6.4, 7.4 s** | 1.3, **7.0, 8.9 s** | **10.4, 17.8, 19.7, 21.0 s** |

On the slowest disks, saving also [stalls with no election](#stalls-on-the-slowest-disks). The machines kept their
page cache through a loss of power, less what had lain idle. With nothing cached, a start takes about 260 reads, which is 13 s on the
slowest disks. A cluster that lost all power waits for its slowest node.

The three scripts each exited with 0 on both commits, on 4 or 8 cores:

| Script | `9b30a96` | `de1cd6b` |
|---|---|---|
| `standard-trials`: passes, each with a trace of its own; saved when the leader and a worker were killed | 1,000; 350 | 1,000; 334 |
| `real-jobs`: seed; faults; reads | 8211; 77; 16,035 | 8111; 68; 14,411 |
| Its verdicts, all equal to those without faults; inconclusive among them | 598; 6 | 694; 7 |
| Its small run; the queue that it overtook | 8.1 s; 151 s | 4.6 s; 133 s |
| `rolling-upgrade` from 0.3.0: submissions | 502 | 498 |

[The section above](#real-jobs-and-a-rolling-upgrade) has the other runs of the last two. Three of them exited with 1: a mistake in the script, and
two upgrades to or from an unreleased build that lacks the rule for default seeds.

## The check of 0.5.0

**Problem.** The manual had new promises that no outside check held: sick leaders, a machine's lack, one deadline, `may-stop`, build
stamps and kept releases. And the long runs ended without showing that the cluster could still do its job.

The first pass ran the suite as it stood, and only the upgrade from 0.4.0 broke a rule. The new rules found the last two rows below, and
reading the code around the first found the second.

| Seen | Cause | Change |
|---|---|---|
| Three failures were saved with other content than was acknowledged | A leader of 0.4.0 drops the typed fields of a newer worker's verdict | Workers leave them out until every coordinator knows them |
| **A false pass:** a run whose pinned fault never struck exited with 0 under a leader of 0.4.0 | The rule that a run must meet what its spec asks for was only in the new coordinator | The client applies it to a reply that has no scope |
| No save for 9.3 s after a leader became unreachable | All six submitters waited on seeds that were never confirmed, one of them after 193 executions. Confirming took the cluster's largest heaps, and those were on workers of another harness | Workers that state no limits, as those of 0.4.0, confirm among themselves |
| A replacement could not listen on its port, and `cluster replace` waited for it | Loopback ports were drawn below 32,000 to avoid those that the system hands out, but this system's began at 16,384 | The system's range is read, and avoided |

**Wrong guess: that the 9.3 s were the relay's.** Reports were answered again after 3.1 s. They were all `unconfirmed`. The first pass had
missed it because workers then had 512 MiB, like the stubs; the heaps grew a few minutes later. Each change was right alone.

| Option for the dropped fields | Why not, or why |
|---|---|
| Hold such verdicts until the upgrade ends | A worker's reports go in order, so one failure and one dead coordinator would stop the gate |
| Refuse newer commits until then | The same, and it costs every submission a round trip |
| **Send the old form until all agree** | Those few failures lack three fields for good, as 0.4.0's own do |

| Option for the heaps | Why not, or why |
|---|---|
| Remember the best workers of each harness | Two small machines that are upgraded first would be the best of theirs, and save their lack |
| **Exempt only workers that state no limits** | It is the rule that 0.4.0 had. Where limits are stated and the best cannot run a commit, its run ends with nothing saved |

The port was taken twice: in a run on five coordinators, which was stopped after 87 faults, and at the last step of a `rolling-upgrade`. Once that
was mended the first was played again from its seed, for nine minutes, and the upgrade in full. So was the run with the 9.3 s, after its own mend. No limit, timing or load changed.

| The first pass, before the new rules | Verdicts saved: stub; real | Worst: leader lost; majority back |
|---|---|---|
| Three coordinators, seed 9103, 504 faults | 1,590,417; 2,014 | 1.4 s; 5.7 s |
| Five coordinators, seed 9105, 504 faults | 1,411,424; 1,784 | 1.6 s; 4.5 s |
| Five machines, 28 losses of power | 1,025,605; 1,130 | 1.5 s; 7.1 s |

**The last run on five coordinators (seed 9205) was lost to a mistake in the suite,** after 491 faults and 24 minutes. `low_disk` shrank the volume and then
made its filler, which no longer fitted: the node must have written over 120 MiB meanwhile. The node exited and said why, as on any full disk, and the
suite threw away the history unchecked. The filler now comes first, and a fault that cannot be injected fails the run but keeps its history. That run has
not been repeated. It also suggests that 128 MiB is too thin a reserve for a state of two million verdicts: such a leader may exit before it hands over.

**Rules that changed.** The check of rights now lets the operator's token upload chunks, which `add-harness` needs, and knocks at the four
routes of kept releases and indexes. `rolling-upgrade` compared a replay's own JSON with every fourth verdict, which need not have included a failure; it
now hashes the files of every failure too, and has real load. `real-jobs` had its own rules for falling counts and changed verdicts. The suite's
`--watch` replaces them, and adds the line of revisions and the last counts. `standard-trials` had a third way to find and kill a leader, and now shares the scripts'.

The scripts still signal processes themselves. They drive `cluster up` by its `pid` files, as a user would, while the suite owns its
processes so that it can put proxies between them. Merging the two would leave `cluster up` untested under faults.

**Tests that changed during the round** were read against their earlier forms. Four had become looser than they needed to be, and pass
with the stricter assertion. One loss stands: the fixture of 0.2.0 had reruns that disagree, and that of 0.4.0 has none, so only
`--operations --from` now reads such rows of an earlier release.

After the last two mends (a stop waits for calls in flight, and a backup links its files), five coordinators ran for 9 minutes with seed 9205 and no full
disks. They shared 32 cores with the whole test suite and two delay searches, at a load average of about 70. Over 643,290 saved verdicts the five promises held, and the worst
failover took 1.9 s. **The run failed all the same:** both times that every coordinator was killed, saving resumed after 13.0 and 11.0 s, where the limit is 10. That time
includes starting the JVMs, so the load is the likely cause. I did not show that, and did not run it again.

### The figures of that check

No run in these tables lost, changed or doubled a verdict, let progress fall, gave a false pass or missed a time limit. Each had a virtual machine of
8 AMD EPYC cores to itself, for the cluster and its load, on JDK 17.

| `checks/faultsuite/run --full-disks` | `--coordinators 3 --seed 9203` | `--coordinators 5 --seed 9105` |
|---|---|---|
| Minutes | 28 | 23 |
| Faults of coordinators | 500 | 504 |
| Verdicts saved: **stub**; real | 1,688,304; 2,121 | 1,411,424; 1,784 |
| Leader lost: times; median; worst | 121; 0.9 s; 2.3 s | 105; 0.8 s; 1.6 s |
| Leader sick: times; median; worst | 21; 3.1 s; 3.7 s | Not played |
| Followers lost: worst | 0.6 s | 0.3 s |
| Majority back, from the launch of its JVMs: times; worst | 52; 4.7 s | 43; 4.5 s |
| The Flink example afterwards: correct; planted | Passes; fails | Passes; fails |

**The 500 faults on five coordinators are from an earlier build of this release,** without sparse jars or the scenarios of sick leaders. With both,
five coordinators held through 210 faults (`--minutes 9`) and then gated the Flink example. Their 8 sick leaders cost at most 4.1 s. A longer run
was not judged, because the suite itself failed.

"Leader lost" includes a few one-way partitions that the leader survives. Every second coordinator is on a tmpfs, where a sync costs nothing.

| Also held | What it saw |
|---|---|
| `run --operations --from` 0.4.0, `--seed 9207` | 145,530 stub verdicts and 170 real ones. The worst failover took 1.4 s |
| `rolling-upgrade` from 0.4.0 | 494 repeated submissions, and 111 commits gated meanwhile. 15 old passes and 17 old fails replayed with their saved digests, and 4 old cases showed their bugs |
| `real-jobs`, seed 9201 | 60 faults. All 406 verdicts equal those without faults. The small run took 6.6 s, behind a queue of 228 s |
| `one-bad-machine` | Each of its four stories |
| `standard-trials` | 1,000 passes with 1,000 traces. The leader and a worker were killed at 333 |

Five coordinators each had a virtual machine of 2 cores, after `tidemark prepare`, and all that they sent was delayed by 12 ms. From a sixth,
`--attach --minutes 10 --seed 9209` saved 931,918 **stub** verdicts and 925 real ones, and 6 replays gave the saved digests. Power was cut
16 times, dropping unsynced writes: 10 times to two machines, and 6 times to all. `--check --phases` took the longest gap between saves from each
fault, or from the last JVM's launch, to the next fault.

| Power lost: times; worst | The leader and a follower (3 s) | Two followers (3 s) | All (10 s) |
|---|---|---|---|
| On disks that sync within a millisecond | 3; 1.5 s | 2; 0.2 s | 3; 4.9 s |
| On disks of 200 operations a second | 4; 1.7 s | 1; 0.1 s | 3; 6.3 s |

The machines kept their page cache through a loss of power. A cluster that lost all power waits for its slowest node.

## The last check of 0.5.0

**Problem.** After the check above the scheduler learned to outvote flaky workers, stop looping runs, cancel trials between steps and recheck early, and
`may-stop` became a lock. Each is a new way to lose a result or to save a wrong one. [The manual](../docs/promises.md#results) has the figures.

Reading those changes found no way to a false pass. A cancelled trial throws past the verdict, an abandoned run cannot pass, and an early recheck that
disagrees is saved beside the verdict before its cause is looked for. Two promises had no outside check, and now have one.

| Promise | Why it could break | Check |
|---|---|---|
| A cancel changes no later verdict | The runner stays warm, with whatever the half-run trial left in it | `real-jobs` cancels two Flink commits three times each, finishes them, and compares every verdict with a calm cluster's |
| `may-stop` is a lock | Two answers may rest on one list, and the leader that gave one may die | `one-bad-machine` asks twice at once, wipes the leader and asks again |

The rules that need five or more real workers are still tested only on the scheduler's model, and by the suite's six stubs.

**A client ran one job of each new kind** on a local cluster, with a worker killed in mid-run: SQL held to a query, stages, a FileSink, Iceberg, Protobuf and a
previous release. Each correct job passed, each wrong one failed, and every replay gave the saved digests.

| Seen | Cause | Change |
|---|---|---|
| `explain` said that the sink of `gap-loss` ignores a refused commit, just above the exception that it threw for it | The rule assumed that a kill can replace any refusal which only forces a restart. At the end of the input it cannot | A refusal is called ignored only if no exception follows it |
| A yes from `may-stop` can lapse after nine minutes, not ten | The cluster's age moves once a minute | The manual says so |
| `--attach` threw on a cluster whose members were `a` to `e` | Its relay borrows the identity of `coordinator-1` | The manual says so |

`explain` took about two minutes over `total-not-saved` under `compare`, and named no cause. That is not mended.

**Tests that changed** were read against their earlier forms. One had become looser: the twin of a time to live that is too short had lost its own, so
nothing showed that a long one passes. It has its day again, with the assumption that such a job now needs.

## The figures that the manual gave for 0.5.0

The figures that follow are of release 0.5.0. No run below lost, changed or doubled a verdict, let progress fall, gave a false pass or missed a time limit. The clusters and their load
ran on virtual machines of 8 AMD EPYC cores, on JDK 17.

| `checks/faultsuite/run --full-disks` | `--coordinators 3 --seed 9203` | `--coordinators 5 --seed 9205` |
|---|---|---|
| Minutes of faults | 27 | 28 |
| Faults of coordinators | 504 | 506 |
| Verdicts saved: **stub**; real | 2,015,457; 2,591 | 2,249,074; 2,481 |
| Leader lost: times; median; worst | 117; 0.9 s; 1.6 s | 106; 0.9 s; 1.9 s |
| Leader sick: times; median; worst | 21; 3.0 s; 3.9 s | 18; 3.1 s; 4.2 s |
| Followers lost: worst | 0.1 s | 0.1 s |
| Majority back, from the launch of its JVMs: times; worst | 52; 5.5 s | 42; 6.7 s |
| The Flink example afterwards: correct; planted | Passes; fails | Passes; fails |

"Leader lost" includes a few one-way partitions that the leader survives. Every second coordinator is on a tmpfs, where a sync costs nothing.

| Also held | What it saw |
|---|---|
| `run --operations --from` 0.4.0, `--seed 9307` | 202,489 stub verdicts and 266 real ones. The worst failover took 1.7 s |
| `rolling-upgrade` from 0.4.0 | 495 repeated submissions, and 126 commits gated meanwhile. 15 old passes and 17 old fails replayed with their saved digests, and 4 old cases showed their bugs |
| `real-jobs`, seed 9301, without the cancels | 63 faults. All 406 verdicts equal those without faults. The small run took 10.4 s, behind a queue of 274 s |
| `real-jobs`, seed 9302, with 2 minutes of random faults in place of 5 | 35 faults and 6 cancels. All 449 verdicts equal those without faults. The small run took 8.4 s |
| `one-bad-machine` | Each of its five stories |

### Losing power on separate machines

Five coordinators each had a virtual machine of 2 cores, after `tidemark prepare`, and all that they sent was delayed by 12 ms. From a sixth, two runs of
`--attach --minutes 7` (seeds 9309 and 9310) saved 1,370,709 **stub** verdicts and 1,408 real ones, and 12 replays gave the saved digests. Power was cut
12 times, dropping unsynced writes. `--check --phases` took the longest gap between saves from each fault, or from the last JVM's launch, to the next fault.

| Power lost: times; worst | The leader and a follower (3 s) | All (10 s) |
|---|---|---|
| On disks that sync within a millisecond | 4; 1.9 s | 4; 7.3 s |
| On disks of 200 operations a second | 2; 1.5 s | 2; 6.0 s |

The machines kept their page cache through a loss of power. A cluster that lost all power waits for its slowest node.

## What the scripts and the load cover in 0.7.0

| Script | What must hold |
|---|---|
| `real-jobs` | The reference, Flink and `compare` examples, correct and with a planted bug, get the very verdicts and exit codes that a cluster without faults gives. Leaders, workers and runners are killed, paused and wiped, and workers' disks fill up |
| | Failures get a cause that never changes, and replays give the saved digests |
| | 200 trials behind 40 larger runs end within 30 s, though the leader and a worker die. Equal runs end in turn |
| | One of two rivals gets a refused commit's label, for good. `--supersede`, `--fail-fast` and `--failed-first` do as they say |
| | After three cancels in mid-trial, the same runners give the verdicts of a cluster without any |
| | Six metrics of the cluster without faults are true |
| `one-bad-machine` | A worker with 32 MiB of heap gets nothing saved while the able ones are paused, even under a new leader. The run says why it waits, and then passes |
| | `--patience 5` ends a command after 5 to 8 s, whether the coordinators are dead or silent. By default it rides out 40 s of outage |
| | With one of three coordinators stopped, `may-stop` and `cluster down` refuse a second |
| | Of two operators who ask `may-stop` at once, one is told yes. A new leader remembers it, and that node's restart ends it |
| | A jar that differs only in build stamps gets the same run, also after the leader is wiped. Any other is refused by name |
| `one-sick-worker` | Right and wrong jobs get the very verdicts of a sound cluster while one of three workers has a damaged jar, a failing, full or hung disk, no descriptors, too little heap or a broken JDK, or loses its chunks or its leader in mid-fetch |
| `rolling-upgrade` | Under load, a submission without `--seed` gets the same run and seeds from every leader, at every stage of an upgrade |
| | The new release's `run` is refused, and binds nothing, while an old coordinator is left |
| | A commit stays on its harness version. With no worker of it, its open run ends inconclusive, keeps every verdict, gets no more, and asks for a new label |
| | The new command replays and explains old passes and fails, of the reference and the Flink example |
| | The old release's verdicts, backup and cases open whole. A new backup holds the kept release |
| `standard-trials` | 1,000 standard trials pass, each with a trace of its own, though the leader and a worker die |

| Who | Does |
|---|---|
| Six **stub** workers | Make verdicts up: passing, failing, hanging, leaking and flaky. Each execution has a random mark, so one that is lost and redone shows. They restart, and pause past their leases and then report old work |
| One broken stub worker | Finds every trial inconclusive |
| Two real workers | Run the reference pipeline on 20,000 events, correct and with `gap-duplicate`, on streams that a tap records. They are killed and frozen |
| Six submitters | Resubmit, race a rival under one label, cancel, ask for more seeds, and lose their connection in mid-upload |
| Twelve readers | Use a fresh client for each read. Ten ask one random coordinator only, so that a deposed leader gets to answer |

Reports, submissions, statuses and listings are recorded with their content, verdicts as hashes. Leases and heartbeats are
recorded in brief. At the end the workers stop, and all coordinators are killed and restarted. Everything is read, the
leader is killed, and everything is read again.

| Step | What must hold |
|---|---|
| Upgrade | Each coordinator in turn moves from `--from` to this build, and saving resumes in time |
| Rights | On every coordinator, each of four credentials opens its own among 28 routes, and no or a wrong token opens none |
| Limits | Too many trials, and a spec, jar, unpacked jar, chunk or request that is too large, are refused by name within 3 s |
| Members | Two are added, and the leader and a dead member are removed |
| Backup | It is made just after the leader was killed |
| `declare-gone` | All are killed and one stays dead. The rest name it, serve once it is declared gone, and replace it |
| Restore | A new cluster has every run, verdict and jar from before the backup began, and nothing foreign |
| Retention of 10 s | A commit's verdicts, runs, spec and chunks go together and not early, and an unclaimed chunk goes too. Its label is refused even after a full restart with a wiped disk. A shared chunk stays |
| Damage | A chunk that is damaged on two of three is served whole, and healed |

## Short runs of 0.7.0

**Scaled down:** `checks/faultsuite/run --full-disks --minutes 4.5`, once for each size, on 7c62030c with the change of a4998e9f. A whole run has 500 faults. Limits and load were the defaults.
The cluster and its load shared **5 cores of a busy machine**.

With `--coordinators 3 --seed 9203`, every promise and time limit held through about 60 faults of coordinators, with 280,795 **stub** verdicts and 143 real ones saved.
It ended before it drew `full_disk` or `low_disk`. The machine's load average fell from 89 to 60, on 32 cores.

| Coordinators | Leader lost (3 s): times; median; worst | Leader sick (5 s): times; worst | Followers lost (3 s): times; worst | Majority back (10 s): times; worst |
|---|---|---|---|---|
| 3 | 16; 1.1 s; 2.2 s | 2; 3.9 s | 3; 0.2 s | 6; 6.6 s |
| 5 | 14; 1.2 s; 2.1 s | 1; 0.9 s | 3; 0.1 s | 5; 1.3 s |

With `--coordinators 5 --seed 9205`, all held through more than 50 faults, with 329,019 **stub** verdicts and 99 real ones, while the load average fell from 60 to 21.
That run never drew `kill_all`, `laggard`, `unreachable` or `replace`, so its row lacks the slowest kinds of recovery.
