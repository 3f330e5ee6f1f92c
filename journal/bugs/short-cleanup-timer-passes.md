# State that an event-time timer clears after a quiet hour passed untested

Status: fixed in 0.6.0.

**Found.** By a model, testing as a user. Each record moves a timer to an hour later, and the timer wrongly forgets the key's total. No key was quiet for an hour, so it fired only at the end, and the run passed.
So did a timer of a day that was set in another timer.

**Cause.** [The first rule](long-cleanup-timer-passes.md) went by length: it watched only timers that were more than a span ahead of a record in hand.

**Fix.** Length no longer matters. `OwnTimers` notes which line of the job's code sets each timer. If a line's timers fire at the end, one of them must fire before it in some trial.
Otherwise the run is inconclusive, and names the line. Asking that only of the operator, as the finder suggested, would pass the second job, whose other timers fire all the time.

The timers of a window's own `Trigger` count too, but for the one at the window's end.

No trial of that workload can decide it, since no record follows such a timer. With more keys the wrong job fails. The reason names that cure.

**Test.** `LateRowsIT.aTimerThatIsAlwaysMovedBeforeItFiresNeedsALongerSpan`, and `soDoesOneOfTheJobsOwnTrigger`.

**Cost.** A right job with such a timer needed more keys, a longer span or `assume.harmless-expiry`, until trials came to [raise the span themselves](../longer-spans.md). The stack is walked for an operator's first 256 timers and then for one in 251,
but for all while some line's have not fired yet. That was not timed.
