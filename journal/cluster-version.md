# One cluster version

**Problem.** In 0.6.0 any node could be upgraded first, from either of two releases. So the coordinators agreed on each command, field and enum constant by name (24 words), workers held
back results that used a word not yet agreed, and each worker started older releases' workers beside itself. A review counted 24 bugs in that code. Two stayed open, each with a proof that no mend
could be whole: [an old leader's pass](bugs/old-leader-passes-untested-run.md) and [lost `--set` flags](bugs/upgrade-drops-set-flags.md).

**Decision.** The state holds one number, as Kafka's `metadata.version`. Coordinators go first, from the previous release only. The leader raises the number once every member has said that it supports it.

## Where to stop a newer verdict

An older coordinator drops a field that it does not know, stops at a kind, or passes a run with a gap of a new sort. Something must keep newer verdicts out until all are upgraded.

| Option | Why not, or why |
|---|---|
| The worker holds results back, as before | It needs the list of words, a paused run, and a queue of results |
| A worker leases nothing until a heartbeat names the version | Every start waits for a heartbeat, up to a second in a local run. An old leader still accepts the run |
| **No run of the newer harness is accepted** | Chosen. No run means no lease and no verdict, so workers, reports and the scheduler know nothing of versions |

A harness's name begins with its release, so the leader reads the version that a submission needs from that. A leader of 0.6.0 cannot, so the command first asks `/v1/version`, which that leader does not have.
It asks for the agreed version and not the leader's own: otherwise an old node could be elected between the question and the submit.

## Data older than the previous release

| Option | Why not, or why |
|---|---|
| Treat it as 0.6 | A follower of 0.4.0 would store verdicts without their newer fields, and replicas would differ |
| Write the fence at once | One node upgraded by mistake would stop all the others, with no way back |
| **Write nothing until all members support 0.7** | Chosen. A mistaken roll only pauses the cluster while a new node leads |

A blank state has no version either. Waiting for every member there would let one early crash stop a new cluster, so a state with no run is raised at once.

## What stays

- Old commands, and two rules that old logs turned on by a word (`Versions.hasAgreed`). A log must be applied as it was.
- `PreviousRelease`: three constant fields. I had meant to delete every word. But a worker of 0.6.0 strips its verdicts unless each heartbeat's reply names them, and a leader of 0.6.0 admits no member without them.
- Kept releases, for replay.

**Cost.** An older commit's open run is no longer finished after its last worker is upgraded. It ends inconclusive after 30 s, and its seeds run again under a new label.

## Tests that changed

| Was | Is |
|---|---|
| `rolling-upgrade`: an old leader passes no untested run of the new harness | It accepts no run of the new harness, under any leader at any stage |
| `rolling-upgrade`: new workers finish an old commit | The run ends inconclusive, names both harnesses and a new label, keeps each verdict, gets no more, and replays |
| The fault suite's `--from` had real workers of the new release | They are of the earlier one, as the order demands. The new command replays their seeds |
| `MidUpgradeTest` on a blank cluster | The same cut network, on a backup that 0.6.0 wrote |
| Tests of side workers, of `ReportFormat`, and of landmarks beside 0.5.0 | Deleted with their code |

Reproducers that need 0.4.0 or 0.5.0 running beside this release have nothing left to show: `newer-verdict-stalls-all-workers`, `upgrade-drops-set-flags`, `old-leader-passes-untested-run`, and those of side workers.
`VersionFenceTest` and `rolling-upgrade` hold what `old-release-rejoins-upgraded-cluster` did.

`rolling-upgrade` from 0.6.0 ran once, on a busy machine, and every rule held: 363 repeated submissions and 103 commits gated meanwhile, 9 refusals of the new client, and 30 old seeds replayed by the new command.
