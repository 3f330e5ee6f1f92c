# The end of a trial overtakes nothing

**Problem.** A trial closes its last windows with the maximum watermark, which no endless source sends. Flink ignores idle channels, so one channel's maximum ends a task's time while records are still to come on another.
`flink-desks` failed 1 trial of 2,000 so: the last fill reached its join 20 ms after the end of time, the final checkpoint saved it, and after a restore it reopened a window. With sparse input and that fault pinned, 8 of 60 seeds failed.

It was the fourth bug of its kind. Each earlier one was mended at the sources, by one more reason to wait:
[unaligned checkpoints](bugs/guard-forgets-end-of-time-fails-right-job.md), [an input that waits for another](bugs/end-overtakes-an-idle-input.md), and [the wait for timers](bugs/idle-wait-at-the-end-makes-rows-late.md).

| Option | Result |
|---|---|
| Let the sources always wait for empty channels | 60 of 60 pass. But by the code it leaves rows that an operator holds for its own watermark, and an input with no idleness, which does not wait at all |
| Have the oracle forget the maximum watermark at a restore | Not built. The window has fired, so its second row would need an excuse of its own in every contract |
| Wake all sources a moment before the end | Not built. A channel that wakes behind the task's watermark is still ignored |
| Hold back each watermark above some value | Not built. A SQL interval join subtracts its bound from the maximum, and a far-ahead event looks the same |
| **Send the last watermark with the end of data, and deliver both once all of a task's channels have ended** | 60 of 60 pass. It needs no threshold and no time-out |

A task knows that its watermarks stem from the end: a source when it ends, and any other when `EndOfTime` releases what it held. A bounded source's maximum is real, and passes at once.
Jobs whose contract has no idleness are left alone, since the minimum over channels already holds their end back.

**Cost.** Of the corpus's 1,154 verdicts, 816 got other digests, and none turned. One no longer has a late event, which only the end had made late.

**The earlier waits stay.** They also keep *real* watermarks from passing an input that is silent only because the log has ended, and an unaligned checkpoint can find one subtask ended and another not.

**Test.** `StagesIT.theEndOfOneInputDoesNotPassTheLastRecordOfAnother`.
