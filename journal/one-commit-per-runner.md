# A runner serves one commit

**Problem.** For three releases running, one pipeline changed another's saved verdict through a warm runner. Each time we added the place to a list of resets, and the next tester found another.

| Option | Why not, or why |
|---|---|
| A longer list | The JDK and Flink have thousands of static fields. Nothing shows when the list is complete |
| New loaders for Flink with each commit | It loses Flink's compiled code, which is most of the warmth, and still shares the JDK |
| Warm up on our own examples, then serve one commit | An example is a job too. A replay has not run it, so it could differ |
| **A new JVM for each commit** | Chosen. `Slot.turnTo` is the whole rule |

So warm-ups are gone, with `--warm-up`. An idle worker still starts blank JVMs, and fetches the jars of recent commits.

**0.9.0 took the third option after all,** for [its speed](new-runners.md#on-a-worker). The examples are the same on every worker, and no commit reaches another. Clean rechecks stay cold, so a difference would raise an alarm.
Six small seeds each of `exposure`, `desk-pnl` and `flink-jdbc` had the same outcomes and digests after small trials of the three examples as in a new JVM.

**Taking turns.** A small run that overtakes a large one would cost the large one its compiled code. So a slot parks one runner while memory is free. Three commits that alternate on one slot start a JVM at each turn.

**The exception.** The generator's sweep shares runners, through `Slot.forVariants`. [`strength`](bugs/mutants-share-a-runner.md), [`bugs` and `soak`](bugs/variants-share-a-runner.md) no longer do.

**Within a commit,** trials still share a JVM. [Flink's libraries are now reset](bugs/flinks-guava-keeps-old-enum.md), and a [clean recheck](clean-recheck.md) now means a JVM that has run no trial at all.

**Does anything still carry over?** `checks/corpus/run --alone 200` ran 200 small seeds shuffled on four shared JVMs, and each alone in a new one. That mixes jobs in a JVM, which is harder than what a worker does.
No byte of a verdict differed: 120 passed, 77 failed and 3 were inconclusive, SQL and JDBC among them. The corpus has no chain or recording, so 12 more seeds of a right and a wrong one of each ran the same way, with no difference.

Only seed 1 of eight small jobs was replayed in shrinking heaps: 1,024, 64, 48, 40 and 32 MiB, which is the least allowed. No heap gave another conclusion or other digests.

| A right and a wrong job | The same verdict down to | Below that |
|---|---|---|
| `reference`, 200,000 events | 32 MiB | |
| `flink-jdbc` | 40 | Inconclusive |
| SQL on a recording | 40 | "Could not be loaded", exit 3 |
| A chain of two scripts | 48 if right, 40 if wrong | Inconclusive if right, exit 3 if wrong |

That exit 3 [is now 2](bugs/heap-too-small-to-load-is-bad-input.md).

**Again, after the later fixes to clocks, hashes and counters.** The 200 seeds ran on two shared JVMs and alone, and no byte differed: 118 passed, 78 failed and 4 were inconclusive. Seven were of SQL jobs and eight of JDBC, by their names.
Nor did a byte differ in 8 seeds of a right and a wrong recording and chain.

There was time to replay only 17 of those 208 in small heaps: 6 that pass and 11 that fail, with JDBC, recordings and chains among them, but no SQL job. With 48 MiB all had the same outcome and digests. With 32 MiB 13 did, and 4 were inconclusive.

**Cost.** Four commits of `flink-json` in a row, scaled down to 8 trials of 5,000 events, on a worker with one runner and two cores. This was measured once, with both releases side by side on a busy machine, so it is rough.

| Seconds for | The first commit | The second | The third | The fourth |
|---|---|---|---|---|
| 0.7.0 | 19.9 | 5.0 | 3.7 | 4.2 |
| Now | 19.1 | 14.5 | 9.7 | 10.1 |

So a small run on a warm worker takes about two and a half times as long. A large run also compiles Flink again in each runner, which has not been measured.
The tests pay for one more cold JVM for each kind of finding in a failing run, and for each further commit on a worker. Their total has not been timed.
