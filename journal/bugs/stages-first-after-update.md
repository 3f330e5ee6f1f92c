# A late update moved `first(x)` of a roll-up to the next window

Status: fixed in 0.6.0.

**Found by** a model, testing the oracle. A quarter's open jumped to its second minute's when the first minute fired again. The
right job failed.

**Cause.** An updated total was moved to the end, and `first` went by that order.

**Fix.** Each `first` and `last` keeps its place of arrival, and totals are merged by that. An updated window keeps its first
place for `first`, and has its newest for `last`.

**Test.** `FirstAndLastTest.anUpdateKeepsItsWindowsPlaceAsTheFirst`.

**Cost.** Windows with `first` or `last` keep twice as many longs.
