# The host's share of a warm trial

**Problem.** A standard trial of `exposure` cost over three times its floor. The host was a third of it: state and timers 7.5 CPU-s of 49, lineage 2.5,
channels, copies and the simulator 2.3, the checks on state 1.0, and the collector 3.4. The guess was that calls with several targets made the path long, and that an accessor for each state would shorten it.

**Method.** async-profiler at 10 ms, on a virtual Intel Xeon whose 32 cores were all busy, with JDK 17 and 3 GiB. Whole trials differ by 5 to 10% there, which is more than any change below gains.
So each change was judged by the samples under the method that it touches, beside those of code that it does not, in the mean of seeds 14 and 15. Each comparison ran once.
The profiler names the wrong leaf inside inlined code: it charged 0.9 s to boxing a number under a map, which has none. Only the figures of whole calls can be trusted.

## What the path pays for

| Suspect | Measured in `exposure` |
|---|---|
| Calls with several targets | 1.2 CPU-s in the JVM's dispatch stubs, in the whole trial. About 0.5 of it is at the host's calls, and 0.12 at those of a state |
| Garbage | About 12 GB, or 6 kB an event. Under a tenth of it is the host's and could be spared |
| The collector | 1.1 s of young collections, and one full one of 1 to 1.5 s |
| Waiting for memory | Most of the rest. The searches, the read-ahead and the first look at a record are all loads that miss |

The roofline of the host's part, as an estimate: a trial makes about 7 million calls into keyed operators and 4 million copies. With three overlapped misses and 200 instructions for each, that is 1.2 s.
The host takes ten times that. But a step's 256 records allocate more than the second-level cache holds, so all that a later step needs has left it, and few of those misses can overlap:
the job's code decides what it reads next. No method of the host has more than 2% of the trial.

## What was kept

No change alters a digest.

| Change | CPU-s before | After | For which jobs |
|---|---|---|---|
| Confluent's cache notes a repeated hit once (`RegistryCacheHits`) | 2.2 | 0.7 | All that use a schema registry |
| A pane of plain numbers is restored as it lies, with no bytes and no look-ups (`Pane.adopt`) | 2.1 | 0.5 | Deduplications and counters, unless the restore rescales |
| A pane keeps its index when it grows and has nothing to free | 0.7 | 0.3 | Large panes. This figure overlaps with the row above |
| Tied records are hashed with one walker, one text for their time, and no regular expression | 0.9 | 0.6 | Joins under `stages` |
| One class copies an Avro field, in place of three lambdas (`AvroField`) | 1.25 | 0.95 | Avro |
| The walk of the stack at a timer fetches its frames at once | 0.46 | 0.40 | Within the noise |
| A table that has no key format and no metadata gets no key or headers | 0.5 in `flink-sql` | Not timed | SQL on Flink 2 |
| Without shortcuts, a cell goes to the snapshot in one piece | 3.7 | 2.7 | One seed in 16 |
| Without shortcuts, nothing is read ahead of a snapshot | 10.9 | 9.1 | One seed in 16 |

The first six were also timed together, on an idle virtual machine with AMD EPYC cores. `830fbd4b` and `dc35af96` took turns three times.
Each figure is the mean CPU-s of seeds 14, 18, 22 and 27, each after one warm-up in a JVM of its own. Every trial passed, with equal digests.

| | Before | After | Times as fast, by the medians |
|---|---|---|---|
| `exposure` | 26.6, 26.4, 25.2 | 24.8, 23.1, 23.2 | 1.14 |
| `breach-alerts` | 10.7, 11.1, 10.3 | 9.7, 9.9, 9.5 | 1.10 |

The other eight of the ten jobs were not timed apart. Their profiles show less of what these changes remove.

## What did not pay

| Design | Result |
|---|---|
| **Straight code for each class's copy,** composed from method handles (`2e36b0c5`) | 1.09 to 0.78 s in `exposure`, and nothing in `flink-risk`. That is under 1%, and each new runner would have to compose and compile it |
| **A map's look-up with one target,** by a test of its class | 2.35 to 2.17 s, while untouched code fell by 2 to 5%. A class of accessors for each state could save no more than the 0.12 s of its stubs, since Flink's own wrapper around it would then have the several targets. It was not built |
| **A search without branches** in the map of the seeds that copy, over an array of each run's first key | 2.29 to 2.35 s. The search waits for memory, and not for its branches |
| **Reading ahead in step with a snapshot,** 128 entries at a time | 10.4 s, against 10.9 for a whole key group and 9.1 for none |
| **No lock** in the stream to which Flink writes a snapshot's strings | 11.8 to 12.5 s. The cost is in the three calls for each byte |

**Does reading ahead still pay?** One build drew for each parcel, and for each 512 timers, whether to read ahead, and called through a method named after the choice.
One profile then holds both variants under the same neighbours. These are the sums for `exposure`, `flink-desks` and `flink-sql`; the timers' are without the last.

| Reading ahead | With | Without |
|---|---|---|
| The records of a parcel | 13.8 | 15.8 |
| Their keys' slots | 14.8 | 14.8 |
| The slots and records of timers | 8.5 | 8.3 |

The last two only break even on this machine. They stay, since they [gained 6% and 3%](flat-keyed-state.md#what-did-not-pay) on the EPYC cores that workers have had.

## The collector and the seed without shortcuts

With a young generation of 1,600 MiB, the old one cannot pass 1,472. That seed keeps about that much alive in `flink-desks`, so nearly every collection was a full one, at 4 to 5 s for each GB.
The parallel collector also makes a full collection whenever the old generation passes its present size, which began at 768 MiB. CPU-s in the collector:

| Young generation | `exposure`, seeds 14, 15 and 16 | `flink-desks`, seed 16 |
|---|---|---|
| Parallel, up to 1,600 MiB | 2.0, 1.8, 14.4 | 53.7 |
| Serial, 900 MiB, tenuring after one collection | 2.9, 2.8, 10.3 | 20.6 |
| Parallel, 800 MiB, the old one at its full size | | 27.5 |
| Parallel, 1,000 MiB, the old one at its full size | 1.7, 1.8, 8.0 | |

What remains of that seed in `exposure` is what it is for: 13 s to send each record through Avro's bytes, and 9 s for Flink to write every snapshot.
Keeping tables of plain numbers in the host's own storage there would save most of the 9. It was not built, since Flink's backend would then not run for them.

## Small trials

A warm small trial of `exposure` costs 1.0 CPU-s, where a hundredth of a standard one would be 0.35.

| Part | CPU-s |
|---|---|
| The compilers, still after 48 trials | 0.18 |
| Starting tasks: Flink deserializes each operator, and the job opens it | 0.12 |
| The job's own search through seconds that have no rate | 0.08 |
| Checkpoints | 0.05 |
| Steps and ticks that carry no record | 0.05 |
| `main`, aiming, and the registry client's first calls | 0.05 |

No part that the host owns is above 2%, so nothing was built for them alone, and **the aim of 1.5 times as fast is missed.**
Beside 0.8.0, over 32 seeds after 48 warm-ups, once and on the busy machine, `exposure` went from 1.17 to 1.03 and `flink-risk` from 0.64 to 0.60.

The compilers' share is no churn. In the last quarter of 80 trials of `flink-risk`, 500 methods reached the optimising compiler for the first time, and 82 again.

A SQL job that has its own `main` is planned in each trial. That is 0.13 of `flink-sql`'s 0.81 CPU-s. Flink's code splitter takes 0.05, partly again in each source task.
Remembering its results by the code and by its counter of names would be the next thing to try. A miss would have to run apart from the seed, or the first trial would draw other hashes than the rest.

## Wrong guesses

- **That the job's own libraries were at their floor.** The largest single gain was a queue that Confluent's client counts twice for each record.
- **That reading ahead always helps a cold walk.** Flink's snapshot iterates through a stream, whose cost is its instructions.
- **That a mispredicted branch was the cost of a binary search.** It hides a miss, since the processor loads along the predicted path.
