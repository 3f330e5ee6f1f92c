# Executing a trial again over a longer span

**Problem.** A timer that fires only as the input ends leaves a state that no record meets. Counting it as tested passed wrong jobs. Counting it as untested left right jobs
with no verdict. Only an input that goes on past the timer tells them apart, and its length is known only once the job has run.

**What was built.** A trial that passes with such timers is executed again, over a longer span (`LongerSpans`). The span grows by a power of two: at least eightfold, since
a timer may wait for a quiet key, and to three times the longest timer. That is done at most three times. It is the trial that setting `workload.span` and `workload.events` would give, but for the limits below. The shrinker starts from that span.

| The longer execution | The verdict |
|---|---|
| Fails | Is that execution's, and each finding names its span |
| Passes | Is the first's, with the timers that the other has tested |
| Is inconclusive | Is that execution's, and its reason names the span. [At first it was dropped](bugs/longer-span-swallows-lost-rows.md) |

The first execution is the same as before, so jobs without such timers keep their traces, and planted bugs their rates.

## Options that were weighed on paper

| Option | Why not |
|---|---|
| Move the origin, so that the trial crosses the timer's time | Helps only a time of day, and not a delay |
| One long silence in mid-trial | Every part that reckons with the pace of events or checkpoints would have to know of it |
| Give some seeds a longer span from the start | Changes the input of all jobs, and no one length suits them all |

## A wrong guess

We first kept the number of events. With 600 of them over two days, every partition went idle between any two, rows came late to the next operator, and a right job differed between
two runs without faults. So `Stretching` adds events, up to 200,000, until each input has three in its idleness timeout.

## Limits

- **Rows that all wait too long.** Under `compare`, a timer of 16 hours that was meant to be a minute would pass over a longer span. So rows from there count as written in time only if their timers are for a
  time of day, which a trial of any span might have crossed.
- **A time to live.** Events and checkpoints lie further apart than the spec says, which is not the job's fault. So a failure counts only if it also shows when no state runs out.
- **The clock.** For the same reason, a failure that needs faults counts only if it also shows [with checkpoints as close as the spec's](bugs/longer-span-replays-old-events.md).
- **Batches.** One that changes with the clock counts only if it also shows [with waits as short as the spec's](bugs/longer-span-sends-old-events.md).
- **Too few events** for the idleness timeout make the span [shorter, or a comparison inconclusive](bugs/longer-span-starves-input.md).
- **Periodic timers** cost in step with the span. It grows only as far as 2 million of them, or 25 for each event, allow.
- No span is above 2,000 days. An operator under `assume.harmless-expiry` asks for none.

**Cost.** Each trial of such a job takes two to four executions, and a failure up to eight more. Shrinking any failure takes one more trial, to learn its span.
