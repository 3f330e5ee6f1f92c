# Suspects in the cluster

Tried by a model that had not written the code, on real processes. The machine was loaded to three times its cores, so no time here is a measure. "By hand" means made-up verdicts, sent through the API.

| Suspect | What was run | Result |
|---|---|---|
| The race search misses races with no lock, or that need unsynced writes to vanish | It is a gap in a test. The nearest: 12 kills of all nodes under load, with a minority wiped | Nothing was lost. No unsynced write was made to vanish |
| The rejoin model has no snapshots and no changes of members | The model now has changes of members, but no snapshots. On real nodes: 31 changes and backups under load, with kills in them | The series that ran to its end kept 40,760 of 40,760 verdicts. Found [a repeated replacement](bugs/repeated-replace-retires-new-member.md) |
| The retry of a truncation has no test | `PatientReaderTest` | It holds, on a stub of the log |
| A command that takes over 60 s stops each leader | A resubmit of 400,000 failed verdicts | Saving paused for 0.1 s. Until every member is upgraded it is still counted in one step |
| Backups of two histories with one index | Founders from both | [A node stops](bugs/mixed-backups-with-one-index-diverge.md). That check also [refused the same backup](bugs/restore-serves-before-jars-are-copied.md) |
| A partly unpacked release saves wrong verdicts | A worker that lacked one jar | True. [Fixed](bugs/unpacked-over-old-release-fails-right-job.md) |
| A coordinator exits if its disk is filled at a stroke | The leader of three, on a tmpfs | True, and as the manual says. The next save came after 2.8 s, and nothing was lost |
| Saving stalls on disks of 20 operations a second | Syncs of 50 ms each, one at a time, for 100 s and across a snapshot | Not seen: 1.2 s at worst. Reads and writes were not slowed, so that is milder than such a disk |
| The best workers are counted across harness versions | By hand: three small workers of one version, and two large ones of another | True. It withholds an inconclusive verdict, and saves no wrong one |
| Each election resets the fleet's one-hour memory | Read only | True. It keeps a larger fleet in mind for longer, so a run may wait where it need not |
| 0.4.0's command reads verdicts of newer kinds wrongly | By hand: three newer kinds | It exits with 3 on two of them, with a parser's message. It misreads none |
| A repeated `add` reports success from an uncommitted membership | Eight repeats while both followers were paused | All got 503 |
| Turning compaction back on stalls writes | 50 tables piled up on a nearly full disk | [Fixed before](bugs/resumed-compaction-stops-writes.md). The slowest report took 0.16 s |

**Seen once, and left.** `cluster replace` of a dead member of three adds the newcomer first, so all three that run are needed until the removal. With the newcomer wiped in that window there was no leader, and the cluster asked for the dead member.
Removing first would leave the jars on two disks while the newcomer copies them, and a group of two needs both of its members as well.
