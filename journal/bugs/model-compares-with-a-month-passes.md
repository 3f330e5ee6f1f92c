# A job passed with 20 days where its model, or its spec, had 30

Status: fixed in 0.7.0.

**Found.** By a model, while [outlasting durations](../outlasting-durations.md).

**How it showed.** Both of these passed, and nothing was listed as not checked.

- A model lets a key's event through once in 30 days, by comparing times. The job does so once in 20.
- A spec says `harmless-expiry: [seen]` of a time to live of 30 days. A commit cuts that to 3.

**Cause.** The model's length was in no contract and no timer, so it was no target. And a name alone trusted any length from a day up.

**Fix, for a model.** `ModelDurations` reads the bytecode that the model can reach. It takes round numbers of milliseconds, whole days in seconds, and a number beside a unit, as in `ofDays(30)` or `DAYS.between(a, b) >= 30`.
The longest is a target, like a window. For a length that the code does not spell, one seed in seven [draws a span](../seeds-draw-spans.md) of 85 or 683 days.

| Option | Why not, or why |
|---|---|
| A key in the contract | A team that leaves it out still gets the wrong answer |
| Watch the model's comparisons as it runs | `Instant.isAfter` compares inside the JDK, and `toDays() >= 30` shows no unit |
| Only draw long spans | A run of four seeds would pass |
| Only read constants | Misses a length from a file or a string |
| **Both of the last two** | A number that only looks like a duration costs a longer span, and no verdict |

**Fix, for a time to live.** A state's name alone trusts exactly a day. So the spec for 30 days must say `seen after 30d`, and the result prints that line. Refusing every name alone would have stopped the many gates whose state does live a day.

A time that is shorter than the trusted one was inconclusive, with the advice to trust it. Now the seed runs again over a span that holds it, with repeats that come as late, so the job fails if it forgets too soon.
That state alone is exempt from the control in which all state lasts. The same goes for the timers of an operator that is named with a length.

**Test.** `DurationsIT` and `ModelDurationsTest`.

**Limits.** An operator's name alone trusted its timers of any length, [until later](timer-of-another-length-trusted.md). A length in a library that a model calls is not read.
