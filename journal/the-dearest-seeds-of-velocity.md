# The dearest seeds of `velocity`

**Problem.** In a burst of 1,000 full-size trials of `velocity` on separate machines, the median cost 24 CPU-s. Seed 90536359472052303 cost 296, and seed 90536359472051930 about 130. Both passed.
The target is that no seed costs over 4 times the median. **It is missed, and no code was changed.**

**Method.** 2 million events and 50,000 keys, side by side, each in a cold JVM on a crowded machine, one run each under async-profiler. So trust the shares more than the seconds.
A patched copy of the job counted the elements that its timers read.

| CPU-s | Seed …2303 | Seed …1930 |
|---|---|---|
| The job's loop in `onTimer` | 63 | 83 |
| The model's loops in `onTimer` | 34 | 72 |
| Tidemark's [copies of state](cheaper-copies-of-state.md), in those timers | 135 | None |
| The rest of Tidemark, Flink and the formats | 23 | 29 |
| The collector and the compilers | 17 | 14 |
| The trial | 271 | 198 |

The job's and the model's rows include the counting of frames that Tidemark adds to their code, which is about 5 to 10% of the model's.

## The cause

The job keeps a card's payments in a list, and each payment's timer reads the whole list. So does the model. While the watermark stands still, the list grows and no timer fires.
When it moves again, n timers each read up to n elements. In both seeds it stands still after a restore.

**Seed …2303** draws a kill, a pause of 8 minutes, an outage of 10, a broker that is away, and an empty partition. It also copies state. These counts are **scaled down** to 200,000 events and 5,000 keys.
After each restore the job reads its backlog at once, while the watermark waits about a minute, which is the idleness timeout. Payments were up to 35 minutes ahead of their timer.
One backlog is worked off, and then again after the broker's outage, since no checkpoint had completed in between.

| Seed …2303, 200,000 events | Elements read | Longest list |
|---|---|---|
| As drawn | 68 million | 6,988 |
| `workload.edges.empty-partition=never` | 26 million | 4,989 |
| `faults.crashes=0` | 7 million | 1,693 |

**Seed …1930** is restored at 1:12 of its two hours, and its timers then wait for 48 minutes, until the input ends. At full size the longest list has 76,048 payments.
Its timers read 4.7 billion elements, of which 98% lie ahead of the timer. It takes a restore, a partition that ends early and an idle partition together:

| Seed …1930, **scaled down** to 300,000 events and 7,500 keys | Elements read | Furthest ahead of its timer |
|---|---|---|
| As drawn | 157 million | 48 minutes |
| `faults.crashes=0` | 5 million | 7 minutes |
| `workload.edges.early-end=never` | 6 million | 9 minutes |
| `workload.edges.idle-partition=never` | 5 million | 5 minutes |

Each such setting also changes the rest of the trace.

## What stands in the way

- **The job and its model alone are about the whole allowance.** They are 36% and 78% of these trials. By estimate that is just over 100 CPU-s of each in the burst, where the target allows 96.
- **Copies are half of seed …2303.** They are what catches a forgotten `update()`, and two designs that copy less [have lost](cheaper-copies-of-state.md). To stop copying long lists would check less.
- Shorter outages, or no silent partitions, would also check less. A real job of this shape pays the same square whenever its watermark falls behind.
  A job that keeps its payments sorted by time, and reads only the last ten seconds, should not. That was not measured.
- **We did not find why the idleness timeout does not free the watermark of seed …1930.** It may be Flink's handling of idle partitions, or a fault in how Tidemark hosts the source. It was not run on a real Flink.
  The oracle judges by the watermarks that came, so the pass does not settle it.
