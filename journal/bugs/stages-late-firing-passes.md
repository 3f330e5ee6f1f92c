# Totals that come half an hour late pass under stages

Status: fixed.

**Found by** a model, testing the oracle. A trigger forgot its timer, or forgot late events, so totals came with the clean-up timer. With a chained sink both passed, even under `max-delay: 1m`. Late updates passed in any topology, and so did any trigger with `early`.

**Cause.** Under stages a total is due from the moment at which the job fires, so the deadline saw no wait. The one other rule [needed a network edge](stages-repeated-firing-passes.md), and knew only first firings.

**Fix.** A window remembers when it became due: at its end, or at the watermark that its first unshown late record met. `ledger/WindowTimers` holds the timer that fired it to that, with the patience of [the deadline](../one-deadline.md).

**A wrong guess.** Giving the old rule its watermarks seemed enough. But it knew no `max-delay` and no rounding, so chained jobs that the manual allows would have failed. Unchained ones did, and now pass.
Measuring by the watermark at the firing was dropped too: after an outage it jumps by minutes, while a timer's time is exact.

**Cost.** One map entry for each late record until its window fires.

**Test.** `AnyShapeIT.aTriggerThatWaitsFails_andOneThatRoundsOrCombinesPasses`.
