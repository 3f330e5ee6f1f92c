# Ten jobs, and their rooflines

**Problem.** Every figure up to 0.6.0 was `flink-risk`'s. Two defects that cost other jobs a third of their time cost it nothing, so nobody saw them.

**Decision.** One command times ten jobs beside another release. Three are jobs as a team writes them, with Avro's generated classes, decimals, map state and a temporal join.
Their jars are the same for both releases. Executions are counted from outside, by the threads that a trial uses, since an older release cannot be asked.

## Measuring a roofline

| Option | |
|---|---|
| The share of a profile that lies in the job's code | It charges the job for cache misses that the host caused, and nothing for state. It gave 5 CPU-s for `exposure` |
| A loop by hand for each job | The tightest: `flink-risk` takes 1.2 CPU-s over arrays made for its keys. It is 70 to 300 lines a job, and says nothing of the next one |
| **One interpreter of a job's graph** | Chosen. It calls any DataStream job's functions and formats over plain maps, with no copy, checkpoint, lineage or check |

Making the input is included. The interpreter writes within 1% of a trial's rows for `exposure`, `breach-alerts` and `flink-desks`.
It is looser than a loop by hand: 2.4 CPU-s for `flink-risk`, on a busy machine. So a trial near this roofline is as fast as plain Java, and not as fast as can be.
For `exposure` it gave 8.5, so the estimate from the profile was too low: two million ids and their timers cost something in any map.

A SQL job's logic is Flink's operators, which the interpreter leaves out. Its figure is only the decoding, and so a weak lower bound.

## Where 0.7.0 ended

The [manual](../docs/performance.md#per-trial) has the last measurement, of `6096ff7a`: 1.01 to 2.28 times as fast as 0.6.0, and no target met.
The dearest jobs' 16 seeds were shared among two or three JVMs, with `JVM_OPTIONS=-Dskip=N`. The third round of 0.7.0 was slower for every job, by 0 to 36%, and the first of 0.6.0 for most. We take that for the host.

An earlier measurement had only 2 to 8 seeds a job, all with shortcuts. In the table's order it gave 1.54, 2.12, 1.36, 1.58, 1.28, 2.09, 1.48, 1.17, 1.00 and 1.02.
No speed work lies between the two, so the difference is the method's and the machine's.
`exposure` still costs three times its roofline of 8.5, and `flink-risk` twice its 2.4. For `breach-alerts`, `flink-json` and `flink-risk`, fewer than three designs were built and timed.
