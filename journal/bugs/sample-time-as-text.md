# A sample's time in a string was drafted as an id, and finer times did not move

Status: fixed.

Found by a model, testing samples. `init` put `"ts": "1767000000773"` under `ids` and drafted no time, so a right job failed. A second time in microseconds or fractional seconds stayed put while the event time moved by years.

**The fix.** `init` compares counts in JSON strings with the time that the job's assigner gives, as it does numbers. A string that is near the event time in every record is a number, and a copy keeps its quotes.
Times move in seconds down to nanoseconds, as integers, decimals or doubles. Making every string of digits a number was rejected, since it would change the type of account and phone numbers.

**Limits.** Times inside lists do not move. With a schema, a time in a string needs the mapping `as text`.

**Tests.** `SampleTest`, `DraftedSamplesTest`.
