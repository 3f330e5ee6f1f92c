# Outlasting the contract's durations

**Problem.** [Longer spans](longer-spans.md) went by the job's own timers. A job that lacked a timer, or had 4 hours for a bound of 24, [passed](bugs/duration-never-reached.md), since nothing looked at the durations on the contract's side.

**What was built.** `Durations` lists them once for a commit, and says after each trial which it has reached. What it has not is a target that the run must meet, and asks for a longer span if that would help.

| Duration | Known from | Reached if |
|---|---|---|
| A model's timer | `ModelTimers`, as the model runs | An event meets a watermark that has passed one so long. It shares its marks with the job's timers (`TimerLengths`) |
| A window, also in a query | The contract; `Intervals` | The span is a quarter longer |
| An idleness timeout above 5 minutes | The contract | The span is five times as long, so that a partition can be silent beyond it |
| A session's gap | The same | Some key's next event comes within the last quarter of the gap, and some key's within a quarter beyond it |
| A join's bound; an `INTERVAL` in a comparison or an `OVER` | The same | The same, for any two events of one key |
| A lateness | | Always: late events are delayed to both sides of it, over any span |

A gap can be too long for busy keys in a span that holds it many times. The eightfold span that [a quiet key's timer](bugs/short-cleanup-timer-passes.md) gets serves there too.

A model that allows one alert a day needs no timer, and no trial sees its duration. Reading constants from its bytecode would miss one that is computed or configured. So one seed in 8 is also executed over
a span that outlasts a day. No target rests on that guess: only a failure counts, and a run of fewer seeds can pass without it.
One seed in 64 at first outlasted a month. Nine trials of `flink-desks` at 20,000 events then had a tail of 39 s, on a busy machine, so that went again, and such a model with a month in it is not tested.

## Options, weighed on paper

| Option | Why not |
|---|---|
| Count what each rule of the oracle really meets | Exact, but six places under `window` and `stages`, and none under a query. The true events serve all three in one place |
| Ask only that the span is long enough | Says nothing if no key lives that long |
| Ask for pairs at exactly the bound | Of 2,000 events over 200 keys and four days, two hardly ever are, so right jobs would get no verdict. Aiming at the millisecond stays with `Boundaries` |
| Raise the default span to three times the longest duration | No execution more. But every seed's traffic would be sparse, and a spec with its own span would only be inconclusive |
| **A seed draws its span** | See below |

## A wrong guess

We first stretched a join's trial as a timer's: to three times the bound, with events added until no input went idle. The generator's join of 24 hours, with 600 events over 4 keys, then took 50 s a trial where it had taken 0.2,
and under a query filled 1 GiB. Pairs grow with the square of the events, and more keys hardly help under Zipf's law. So a bound gets the shortest span that is about a third longer.

We also tried adding no events under `stages`, whose rules follow late ones. That was as fast as before, and **the wrong job passed again:** its partners went idle between any two events, all came late, and no pair was owed.
The true events still had pairs, so the bound counted as reached. The events are added after all, and where 200,000 are too few, the bound is not reached.

We first held an `INTERVAL` beside `LAG` to any two events of a key. A rule for dormant accounts with 60 days in the place of 30 passed, since no key was ever quiet. Such a query's intervals are now gaps too.

## Why a seed did not yet draw its span

[It does now](seeds-draw-spans.md). A model's lengths and a name alone [have changed too](bugs/model-compares-with-a-month-passes.md).

A contract's durations are known beforehand, but timers only once the job or the model has run, and a trial may learn nothing from another. We saw two ways.

- **Execute only one seed in eight again.** It meets 1.2 executions a seed. But a bug that every longer span shows is then caught once in about 11 executions, and today once in 4.
- **Rehearse once for each commit,** small and without faults, as `LookBacks` does, and let half of the seeds begin on the span that it finds. That keeps the rate. But a rare timer escapes a small rehearsal, so the second execution must stay.
  A long seed's ordinary failure would also need the controls that a sparse trial needs, and its scope would have to hide its size and its rows.

The second is the one to build. It is a change to `LongerSpans.judge` alone, whose first plan would have the drawn factor. Neither is simpler than executing again, which leaves every first execution's digests as they were. These figures are counted, not measured.

## A time to live

`harmless-expiry: [seen after 24h]` covers a time to live of 24 hours or more. A name alone stands for a day, so most specs keep their meaning, and the stored form is the same list of strings.
Refusing the bare name would also have caught 30 days cut to 3, but would have stopped every gate that has the line.

A time to live of 24 minutes is then no longer covered, but would only be inconclusive, since repeats come within a minute. So if what the spec names expires sooner than it trusts, the seed is executed again with repeats that come as late as that.
We first meant to make that the default delay for every spec with the line. A right deduplication of ten minutes would then have failed because of a line about another state.

## Limits

- A query's plain number counts where it is compared with `TIMESTAMPDIFF` or with two `UNIX_MILLIS`, and not once a subquery has renamed those. A formula's is not seen here. Nor is a duration that only a job has, unless it is a timer or a time to live.
- Durations below a minute are taken as reached, and so are idleness timeouts up to 5 minutes.
- Where a stage computes its key, or a query joins by other fields, pairs are counted by the inputs' own keys. Filters between stages are not applied.
- A model's long timer vouches for its shorter ones, from whichever line.
