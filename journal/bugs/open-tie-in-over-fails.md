# An open tie in a frame failed a right script

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** Trades of one second were numbered by `COUNT(*) OVER (... ROWS ...)`. Any order of them is right, yet each trial failed.

**Cause.** A tie was known by running the query forwards and backwards. The middle one of three rows has the same value in both.

**Fix.** `Ties` also leaves out each row for which a tie decides a frame or a neighbour: the row itself ties, or the row at an edge of its frame, or the one that `LAG`, `LEAD`, `FIRST_VALUE` or `LAST_VALUE` picks. Excusing a whole partition for one tie would be shorter, but wrong jobs would then stop failing.

I guessed that equal rows never tie, as in a top-N. The test refuted that for `LAG`: Flink gives all rows of one time the same neighbour.

**Cost.** Such a trial is inconclusive, and says that the query has no one answer.

**Test.** `OwnQueryIT.anOpenTieExcusesOnlyItsOwnRows`.
