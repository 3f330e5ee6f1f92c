# A right job that wrote 0 for "no time" failed, as if it had cut microseconds

Status: fixed in 0.6.0.

Found by a model, testing [the check of copied times](dropped-microseconds-pass.md).

**How it showed.** `coalesce(max(if(cents > 500, ts, null)), 0)` in a `timestamp-micros` failed 3 seeds of 40.

**Cause.** A value without digits was a cut if any event had its milliseconds, and the edges put events at -1, 0 and 1 ms.

**Fix.** Values within a millisecond of 0, and whole seconds, are never taken for a cut. That covers a model's and a schema's defaults too, which no formula shows.
A job that cuts its times cuts others as well.

**Test.** `FineTimesIT.aConstantIsNoCut_thoughAnEventLiesThere`.
