# Code that two tasks share could see the clock go back

Status: fixed.

Found by a model, testing the fixes to trials. An id generator that two tasks share threw "Clock moved backwards" in one of 12 seeds. [Letting clocks tick](clock-never-ticks-within-a-call.md) caused it. After a rescale, the clock also went back by 50 ms.

**Cause.** Three things set tasks' clocks apart: a tick, [a sleep](sleeps-part-the-two-clocks.md), and the second machine's 50 ms. But all tasks of a trial share one copy of each static field.

**Fix.** A tick belongs to a machine. And a method of the job's that takes a lock or swaps an atomic value is taken for shared. A task that reads the time within one first catches up with the latest read within that class, as if it had waited for the lock.

| Option, weighed on paper | Why not |
|---|---|
| One lead for each machine | Its tasks' sleeps would add up again. And a static generator would still see both machines' clocks |
| No clock is ever behind the latest read | The second machine's lead would vanish, and with it the failures of jobs that compare two machines' clocks |

**Cost.** Jobs that read a clock twice in a step may have other digests. Two machines' clocks cannot be seen to differ within one class's locked methods, even if each task has a lock of its own.
A known library's reads catch up with nothing, since their number may depend on its caches.

**Test.** `TaskClocksTest`. The generator's job passes its 12 seeds, and also with two subtasks and rescales.
