# A right job fails if it relies on each key's life cycle

Status: mended in 0.9.0, by [a `life` in the spec](../life-cycles-of-keys.md). What follows describes 0.8.0.

Found by a model, writing jobs after public reports. A trip starts once and ends at most once, and the job alerts on one that does not end in time. It failed 32 of 32 trials.

**Cause.** Each event's fields are drawn by themselves, so a generated trip starts and ends many times, in any order. No key of the spec says otherwise.
A Java generator can make the job pass, but it can neither set an event's time nor see another's. A recording has real life cycles.

**Tests.** `LivesTest`, and the group `lives` of the corpus, where the right job passes and four mistakes fail.
