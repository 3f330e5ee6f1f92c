# Seconds since 1970 in an `int` were refused

Status: fixed in 0.6.0.

**Found by** a model, reading the spec's checks. An Avro `int` that was mapped with `ts as seconds` had "no room for every value".

**Cause.** A time needed room up to 2100, and an `int` of seconds ends in 2038. No trial starts after 2030.

**Fix.** Room up to 2038 is enough, if the span is at most 2,000 days. A longer span is refused, with the column's name.

**Test.** `CoarseTimesTest.anIntHoldsSecondsSince1970`, which failed before the fix.

**Cost.** None.
