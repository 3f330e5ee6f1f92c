# Timers that never end pass, if only a guessed span shows them

Status: fixed in 0.10.0.

**Found by** a model, trying to break the fixes of this release.

**How it shows.** A job sets timers without end once a key has been quiet for 30 days. It passes 14 of 14 trials, and the result says nothing of it. On 0.9.0 two of those trials were inconclusive, so this came with [the budget for guessed spans](guessed-span-stops-a-right-job.md).

**Cause.** `LongerSpans` drops a guess that is out of budget even with few events, and returns the pass of the seed's own span. No count of steps tells this job from a right one that fills each gap with rows. That fix stays, since right jobs could not pass at full size without it.

**Fix.** The timers' times tell the two apart. A watermark bounds the time of each timer that it fires, so a series is endless only if some of its timers set one that is no later than themselves. A job that fills gaps has no need of those.
A turn that has had such a timer is no longer cut short by the guess's small budget. It goes on to the count at which any execution is called a loop, and that ending is the trial's.

**Test.** `HeadwayIT.timersThatNeverEndAreNoPassThoughOnlyAGuessedSpanShowsThem`, `HeadwayTest` and `SizesTest`. The script that showed the bug exits with 0.

**Left.** One call that emits rows without end, and only over a guessed span, still counts as large. Nothing tells it from a call that fills a gap of a year with a row for each second.
