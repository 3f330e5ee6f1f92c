# `may-stop` forgot its yes for a node that was slow

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. It then said yes to a second node of three.

**Cause.** For a silent node the permit recorded start 0, and any other start counted as a restart.

**Fix.** Such a node counts as back only if it has been up for less time than the leader has known of the permit. A node's status
now says how long it has been up.

**Test.** `QuietFollowerTest.aYesForItHoldsWhenItAnswersAgainAndEndsWhenItRestarts`.

**Cost.** If the leader changes too, or the node runs an earlier release, such a permit may stand for its full ten minutes after
the restart.
