# A guessed span cost a right job its verdict

Status: fixed in 0.10.0.

**Found by** a model, testing a right job with list state and Zipf keys at full size. One seed in seven had a span of months with all 2 million events, and some of those were stopped as loops.

**Cause.** Over such a span each event has a timer of its own, and each timer of a hot key reads its whole list. The watchdog killed the runner, so the fall-back to the spec's span was never reached. The manual did not mention these executions.

**Fix.** [Timers are steps](timers-of-one-watermark-count-as-a-loop.md). A guess has at most 200,000 events and a budget in steps. Past that it is repeated with 2,000 events. Unless it fails, or passes with all of the spec's events, the seed then runs over the spec's span, so every seed of a gate has its full size.

**Test.** `LongerSpansTest`, the three tests of guesses.

**Cost.** In a spec of over 200,000 events, a mistake that shows only over months is looked for among fewer events. A job whose timers never end, but only after a gap of weeks, now passes where it was stopped: no count tells it from a right job that fills each gap with rows. [Its timers' times do](loop-in-a-guessed-span-passes.md).

**Left.** A guess that fills the heap, or in which a single call takes `--stall-seconds`, still ends the trial.
