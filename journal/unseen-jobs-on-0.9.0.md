# Unseen jobs at the gate's size, on 0.9.0

A model wrote seven right jobs that the project had never seen, and measured them on 0.9.0 (`3c5354c0`). The work on speed for 0.10.0 began from these figures.
The jobs are not in this repository. `checks/team-jobs` has others of the same shapes.

**Method.** A trial had 2 million events and 50,000 keys. There were 32 virtual workers of 8 cores (AMD EPYC, JDK 17, 3 GiB a runner), and three coordinators of 2 cores. Each run was made once. The workers differed: their median trials ranged from 8.5 to 15.5 CPU-s.

| Shape | The job | Its contract |
|---|---|---|
| A | Reads Avro through a registry. A guarded window with lateness feeds an as-of join by timers | `stages` |
| W | A window in SQL, over Avro | A query and `compare` |
| S | Sessions, written as upserts and tombstones | `window` |
| J | Reads JSON. An interval join of a large and a small input feeds sliding windows and a roll-up | `stages`, two of them models |
| L | Reads Avro, and keeps a list and one timer an event, with Zipf keys | A model |
| Q | SQL that deduplicates, joins by interval, hops and takes a top 5 | A query and `compare` |
| P | A state machine with timers, which upserts into PostgreSQL | A model that scans a list in each timer |

## A gate of 20,000 trials of A

Every trial passed. It took **1,210 s, which is 4.4 times its limit** of 273 s. The limit is 20,000 floors of 3.5 s on 256 cores.

| | Half | 90% | The last |
|---|---|---|---|
| A worker begins its first full execution | 11 s | 15 s | 17 s |
| It ends that | 32 s | 41 s | 44 s |
| The seeds are saved | 557 s | 961 s | 1,210 s, and all but ten at 1,064 s |

An execution took 10.1 CPU-s by the median and 15.2 at 90%. The slowest 1% took 27 to 78.

| Share of the workers' cores | Whole run | First 60 s | 200 to 900 s | From 1,050 s |
|---|---|---|---|---|
| Trials, and at the end warm-ups | 76.2% | 62.5% | 86.8% | 19.3% |
| The collector | 5.6% | 6.2% | 6.2% | 2.1% |
| Compilers and the runners' other threads | 4.2% | 24.8% | 1.2% | 11.8% |
| The agent | 0.5% | 0.5% | 0.5% | 0.2% |
| Disk; taken by the host | 0.0%; 0.4% | 0.0%; 0.7% | 0.0%; 0.4% | 0.0%; 0.3% |
| Idle | 8.7% | 1.5% | 0.2% | 63.1% |

So the machines were busy, and then ten seeds made a tail of 150 s. Each ran three or four full executions in a row, with spans of 8, 64 and 512 times. A copy on an idle core began the same chain again, and the client said "about 1.5 s left" all the while.

## A burst of six jobs from three teams

The leader lost power after about 295 s, and a worker was paused for a minute. S passed its 1,200 trials after 725 s, and W its 1,500 after 757 s. W had come first, but had at most three cores for 290 s, while J, which nobody had timed, took 200.
J, L, Q and P could not pass, for causes that [counting steps](counting-steps-where-they-happen.md) and the pages under [bugs](bugs/README.md) describe.

The cores spent 53% on trials, 7% in PostgreSQL, 9% in the collector, and **22% on compilers and the runners' other threads.**

## A warm trial

These are profiles of one to five seeds on a crowded machine, so the shares are surer than the seconds. The oracle includes the user's model, which is 8 points of J and 18 of L.

| | CPU-s | Floor | Oracle | State | Simulator | Probes and lineage | Collector |
|---|---|---|---|---|---|---|---|
| J | 98 | 19 | 32% | 15% | 14% | 6% | 9% |
| Q | 83, and 194 in another seed | 23 | 35% | 13% | 11% | 1% | 10% |
| L | 48 | 20 | 27% | 8% | 6% | 4% | 6% |
| L, copying state | 55 | 10 | 24% | 36% | 5% | 3% | 9% |
| S | 41 | 15 | 14% | 24% | 11% | 2% | 6% |
| A | 19 | 6 | 23% | 16% | 12% | 5% | 4% |

From those shares, the model estimated the most that each change could gain.

| Change | Times as fast, at most |
|---|---|
| Guesses and controls at a smaller size | J's mean 1.2 to 1.4. The dearest seed falls from 800 to 110 s in J, and from 196 to 20 in A |
| The query's engine and its spill | Q 1.5 to 1.9 |
| The oracle of stages and models | J 1.47, L 1.37, A 1.3, P 1.5 |
| State | S 1.32, L's copying seeds 1.42, J and A 1.19 |
| No walk of the stack for a timer | 1.03 in L and A |
