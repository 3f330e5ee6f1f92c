# A limit on recursion that costs libraries nothing

## The problem

A trial is inconclusive if the job recurses past 20,000 frames. The rule has two aims: a job that overflows a TaskManager's stack must not pass, and a warm runner must give the same verdict as a cold one.
A limit in bytes misses the second, since a compiled frame can be a fiftieth of the interpreted ones that it stands for.

So 0.8.0 put a counter into nearly every method of every library, and walked the stack after each 1,024 or 8,192 calls. That cost a warm full-size trial 4 to 13 CPU-s, and each new runner the parsing of nearly every library class.

## Options

| Option | Result |
|---|---|
| Count the frames with a `Throwable`, and walk only beyond 1,000; test one field for the thread | 1.25 for `flink-sql` and 1.16 for `exposure`. Kept, for the job's own code |
| A huge stack, and no limit for libraries | Deterministic, but a job that overflows on a cluster passes |
| Count in one seed of 16 | Rare deep data would be found 16 times later |
| A small stack, and a second try in another runner after a real overflow | An overflow in a class's initialiser spoils the JVM, and one that a `finally` hides changes a verdict |
| Count up at each entry and down at each exit | Exact and with no walks, but two writes for each call |
| A high-water mark in bytes, and a second try with counters | The prototype had a hole: a compiled cycle of six tiny methods held 22,000 frames below the mark, so it passed warm and not cold |
| **That, with a rule that the mark is certain to see** | Chosen |

## Closing the hole

The mark cannot be made to see every stack of 20,000 frames, which may fit in 38 KiB. So the counters were made to see no more than the mark does.
A compiled frame takes at least 32 bytes, and holds at most 17 methods. With `-XX:MaxRecursiveInlineLevel=0` it holds no method twice. A stack on which one method stands 3,073 times, or which has 52,241 frames, must therefore pass 96 KiB.
A library's counter ends a trial only beyond 20,000 frames *and* beyond one of those bounds.

For a cycle of up to six methods, which covers Kryo, Protobuf and most of Jackson and Avro, that is the old rule. A longer cycle wholly inside known libraries may now go 3,072 rounds, or 52,240 frames, whichever comes first. The job's own code keeps the old rule.

My first version assumed 16 methods in a frame, and placed the mark from the stack pointer of a native read, which lies below a buffer of 8 KiB. `LibraryRecursionTest` has the tightest cycle that the compiler can make, and it slipped through. Both were corrected.

## The rest of the design

- **The address of the stack** comes from `/proc/thread-self/syscall`. The prototype searched the JVM's own thread record. Where there is no such file, libraries are counted from the start.
- **Libraries have no counters at all** until a stack has been deep. The agent then retransforms the loaded classes. A JVM with no agent has them from the start, behind a flag.
- **The second try starts the whole trial again.** Repeating one execution would show its rows twice to the next job of a chain. An error passes up through the harness, so nothing keeps a result of the first try.
- **The first second try is uncounted too.** Warm executions of six jobs stayed 52 to 71 KiB short of the mark, but the cold rehearsal of `flink-jdbc` only 12. A runner should not count for good because it once loaded classes.
- **Proxies get no counters.** At first they did, since their packages look like the JDK's, and their modules may not call the counters. A job with a proxy then failed after its first deep stack. `RunawayIT` showed it.

The job's own counters now also [rest while few of its methods are on the stack](profiles-of-the-ten.md#what-was-kept).
