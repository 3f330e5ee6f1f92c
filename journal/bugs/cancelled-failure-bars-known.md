# A failure that a cancel left unconfirmed keeps --known from exiting with 4

Status: open.

It is the price of [an earlier fix](known-ignores-unconfirmed.md). A model showed it on the state machine. A larger run of a build with a listed problem is cancelled while a second failure of that kind waits. The gate then has a doubt, which no list excuses.

**Why it is open.** A list also goes by the job of a chain that is at fault, and by how far a problem has grown. A waiting failure has no coverage to tell the job by, so to excuse it by its findings could hide a new bug. Only a trial can decide, and a cancel forbids that. No change was tried.

The reason names the label to submit again. A run of one trial is enough, since it takes the waiting seeds up.

**Test.** `AlikeFailuresTest.aFailureThatACancelLeftUnconfirmedIsADoubtAtAnotherSize_thoughItsLikeIsSaved`.
