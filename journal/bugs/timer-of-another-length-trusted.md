# An operator's name under `harmless-expiry` trusted timers of any length

Status: fixed in 0.7.0.

**Found.** By a model, reading the limits of [an earlier fix](model-compares-with-a-month-passes.md).

**How it showed.** A timer clears a key's total after a day, and the spec says `harmless-expiry: [KeyedProcess]`. A commit makes that three hours. Trials span two, the named operator asked for no longer one, and the job passed.

**Fix.** A name alone stands for a day, as it does for a time to live. Timers differ from key to key, so the longest of each line of code counts, and a quarter more or less is the same length.
Any other event-time timer is treated as if the spec had no such line: seeds draw a span that holds it, and the run owes a trial in which one fires. `TimerTrust` reports that debt under the timer's length, so that the name does not cover it.
A processing-time timer that is too short gets a longer execution. One that is too long is inconclusive, and the result prints the line with its length.

Our first attempt made a right job with a timer for midnight inconclusive, since a short trial sees only the rest of the day. So event-time timers that all wait for a time of day count as a day. If they in truth come every six hours, some seed's own span crosses one.

**Test.** `DurationsIT` and `LimitsIT`.

**Limits.** An operator's processing-time timers are not told apart by line, so its longest speaks for all.
