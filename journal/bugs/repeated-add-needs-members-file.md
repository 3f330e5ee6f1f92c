# The changelog's step to get a landmark needed a file that the manual sends away

Status: fixed in 0.6.0.

Found by a model, following the changelog. "Repeat the last `cluster add`" was refused if that member's file had been moved to its host.

**Cause.** The command made a file whenever there was none, and refused to make one for a member.

**Fix.** It makes none for a member.

**Test.** `LandmarkStepsTest.aRepeatedAdditionGivesTheLineEvenIfThatMembersFileHasGoneToItsHost`.
