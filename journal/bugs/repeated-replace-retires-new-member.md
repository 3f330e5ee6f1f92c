# A repeated `cluster replace` told the operator to stop the new member

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. The leader was still at work on the first command. The second lost the race to remove the old member, took that refusal for one of the newcomer, and put the newcomer's file aside.

**Cause.** The command read the members once, at its start, and decided all from that list.

**Fix.** It asks the leader again before each decision. A removal that finds its member gone has succeeded. A newcomer that falls silent between the leader's two checks is a conflict, and not bad input, so it is never retired for that.

**Test.** `LandmarkStepsTest.aChangeThatWasOvertakenEndsWithTheMembersAsTheyAre` lets a second command run while the first waits. The two windows inside the leader cannot be hit without luck, and only the find's script meets the first.

**Cost.** None.
