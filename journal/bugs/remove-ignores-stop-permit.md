# `cluster remove` ignored a yes of `may-stop`

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. A removal and an allowed stop together ended service.

**Cause.** Only `may-stop` read the permits.

**Fix.** A removal leaves members with a permit out of its count, and takes a permit for the leaver through the same versioned
command. So a `may-stop` at the same moment sees it too.

**Test.** `MayStopTest.aRemovalDoesNotCountOnAMemberThatMayStop`.

**Cost.** If a removal is cut short and not repeated, its member counts as stopped for ten minutes.
