# The fault runs of 0.9.0

All ran on one machine of 32 virtual cores, whose load average was between 30 and 150.

## 500 faults

`checks/faultsuite/run --full-disks`, on 797a1662d, with seed 1 and seven cores for each cluster and its load. **Neither run exited with 0.**

| Coordinators | Stub and real verdicts | Leader lost (3 s): times; worst | Leader sick (5 s) | Followers lost (3 s) | Majority back (10 s) |
|---|---|---|---|---|---|
| 3 | 2,528,548 and 707 | 128; 2.5 s | 21; 4.1 s | 52; 0.1 s | 51; 6.9 s |
| 5 | 3,180,883 and 673 | 104; 2.6 s | 18; 4.1 s | 48; 0.6 s | 42; **13.0 s** |

No verdict was lost, changed or doubled, no progress fell, and no run passed falsely. The run that had stood at 0 of 12 trials did not come back. Three rules broke:

- In both, every real run of the right job was inconclusive, 30 and 28 times. On three coordinators, one run also had a seed more than it had asked for. [Both were the suite's mistakes](bugs/fault-suite-asks-for-no-scene-seed.md). A model that had not written the change read it, and found it as strict. The mended rule for seeds holds on both histories. The other needs new runs.
- **On five coordinators, saving resumed 13.0 s after one kill of all.** The other five such kills took between about 6.5 and 9 s, so that limit has little room on seven cores. The history shows no answer from any node for 12 s. I deleted the nodes' logs before I had read the result, so I cannot say where those seconds went. The machine's load was near 130 at the time.
  The same fault on fuller cores is [all CPU time](busy-cores-and-large-fleets.md#the-stop-of-46-s), and some of that is now saved. That is no proof that the limit holds.

## Upgrades and old data

`rolling-upgrade` from 0.8.0 needed no change, and held every rule on 797a1662d. It had 362 repeated submissions, 32 commits gated meanwhile and 22 pauses of the leader. 12 old passes and 18 old failures replayed with their saved digests, 4 old cases showed their bugs, and both releases' backups were restored. It took 82 minutes on shared cores.

`old-data` is new, since the fixtures of `ReleasedDataTest` have no real jar and so cannot replay. Its first runs on 0.4.0 to 0.6.0 broke two of its own rules. Four trials did not show those releases the Flink bug, so it now runs twelve. And it compared a verdict's `contract`, which is not stored: each release words it from the coverage, and 0.7.0 changed one phrase. A model that had not written those two changes found them sound.
It then held for 0.4.0, 0.5.0 and 0.6.0. It had held for 0.7.0 and 0.8.0 in its first form. Each had three runs, nine replays and, from 0.7.0 on, a mark.

## `--operations --from` 0.8.0

**It failed, and must be run again on free cores.** It ran beside a whole CI run and three other checks, at a load average of up to 141.
It upgraded the three coordinators, tried rights and limits, and added two members, with 347,764 stub verdicts saved. None was lost, changed or doubled. Then:

| Broken | What the record shows |
|---|---|
| The cluster recovers | Two wiped members were still refilling after 120 s, so the run stopped there. It made no backup, which broke the two rules for a restore too. Removals, `declare-gone` and retention were not reached |
| Saving resumes within 3 s | Two of five losses of the leader took 4.7 and 6.6 s |
| A real run ends, and with its right outcome | One stood at 0 of 12 trials for three minutes. Its two workers, of 0.8.0, were killed seven times meanwhile, and sent no report at all. The run completed once they were left alone |

`one-bad-machine` held every rule on the same busy machine. `one-sick-worker` was stopped before its first sickness, to leave the cores to CI.
