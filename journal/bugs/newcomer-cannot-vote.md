# Three running members of four could not elect after the leader died in an addition

Status: fixed in 0.6.0.

**Found by** a model, testing durability. The newcomer held its admission, but neither voted nor stood.

**Cause.** Ratis starts a newcomer for real at the first append that is not marked as initializing. The entry that makes it a
voter could bear that mark.

**Fix.** The newcomer clears the mark itself on an append that names it as a member, or once its log does. So it also works under
a leader of an earlier release.

**Test.** `JointMembershipTest.aNewcomerRunsOnceItHoldsItsAdmissionThoughThatIsMarkedAsInitializing` sends that append by hand, so
it needs no race.

**Cost.** None.
