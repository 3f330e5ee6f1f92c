# One future timestamp held back the rest of its partition

Status: fixed.

Found by a model, testing recorded inputs and chains. One stamp was an hour ahead. The 1,474 records behind it came too late, the job and the oracle both dropped them, and a job that overflows an `int` passed 100 of 100.

**Cause.** A stamp was taken for the time of arrival, and no record comes before the one ahead of it. Only lines with no stamp were smoothed, and only against their two neighbours, so two future times in a row held a partition too.

**Fix.** [Only the stamps that rise with the offsets are believed](../recorded-arrivals.md), be they Kafka's or event times. The job still sees each record's own timestamp.

**Cost.** If most stamps of a partition are wrong in the same way, they are the ones that are believed.

**Test.** `ArrivalsTest.strayStampsMoveNoOtherRecord`, with runs of up to 40 strays, from an hour to seven years off.
