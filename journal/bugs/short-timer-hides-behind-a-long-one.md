# A wrong short timer can hide behind a long one

Status: fixed.

Found by a model, reading the code. A model has a time-out of ten minutes, which each event of a busy key moves, and a timer of an hour. Only the second ever fires, and both count as tested.

**Cause.** `TimerLengths` lets a timer vouch for all shorter ones. It knows lengths, and not the lines that set them.

**Reproduced.** With 2 keys and 600 events in two hours, a job that lacks the time-out fails none of four seeds, under a model of the job or of a stage.

**What was tried.** A timer for the end of the hour has every length, so owing each length would stop right jobs. So each line of the model got its own `TimerLengths`, found by walking the stack as for the job's timers,
and an untested line asked for a longer span. The short line was then owed in a unit test, the right job passed, and so did the existing tests of durations and timers. But the wrong job still failed none of the four seeds, and the change was not kept.

**Why it stayed open in 0.8.0.** The reason was not found. A guess: a timer counts as tested once any key's event passes it, though only its own key's next event shows the mistake. No quiet keys were drawn, other than by the longer span.

**Fix.** That mistake is one of [the contract's mutants](../mutants-measure-values.md), and each run plays a scene that shows it.

**Test.** `RuleMutantsTest.aShortTimerIsToldApartBesideALongOne`.
