# A job that rounds microseconds into the next window passes

Status: fixed in 0.7.0.

**Found.** By a model, writing a job as a team would. Its timestamp assigner computed `(micros + 500) / 1000`.

**Cause.** No digit below a millisecond was above 4, on purpose, so that a column which rounds would not fail a right job. What a contract found under digits was also excused, since a right job may compute with them. And a job that copied no time got no digits.

**Fix.** One seed in eight now has the fraction 0.621 in place of 0.321, also where no time is copied. If the contract objects, the seed is executed with 0.321 too.
Both fractions give times the same order, among each other and beside whole milliseconds, so what is found only with the higher one comes from rounding.

**Weighed on paper.** Never excusing a lost or misrouted event would fail a right job that asks `isAfter` of a whole millisecond.

**What is allowed.** A database rounds what its column has no room for. So in a table, and in a job that differs from its contract under any digits, only findings of lineage, watermarks and late routes count.
A run of fewer than about ten seeds may have no such seed, and does not say so.

**Tests.** `FineTimesIT.anEventTimeThatIsRoundedUpFails_whetherOrNotARowCopiesIt` and `butATablesColumnMayRound`.
