# A shared date format that few turns use passed most trials

Status: fixed.

Found by a model, [comparing rates with 0.7.0](../rates-of-0.8.0.md). A job takes a `SimpleDateFormat` from a static map and uses it after a window, with no lock.
Its frozen seed in the corpus had begun to pass. On 20 seeds that looked like a fall, from 7 trials that named the field to 3. On 200 it was 30 against 24: both builds missed it in most trials.

**Cause.** Objects under a static field are read around a sample of turns, and two tasks must each be seen to change one. A window fires in few turns.
Of the 34 seeds that turned, 32 kept their trace, so it was the sample that had moved. We did not find which change moved it.

**Fix.** Once a sample has found a date format, it is read around every turn. The job is now inconclusive in 40 of 40 trials, with the field's name, and its right twin passes 40 of 40.
Reporting any format that changed between two samples would cost less, but would also bar a map with one format for each task.

**Cost.** Two readings of up to eight formats in each turn, which we did not time. Traces do not change. Other objects are still sampled, as [the manual](../../docs/determinism.md#static-fields) says.

**Test.** `SharedWritesTest`: `seldomUsedFormat` fails without the fix, and `oneFormatForEachTask` guards the right job.
