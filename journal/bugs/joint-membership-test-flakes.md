# A test of joint membership demanded one of two legal outcomes

Status: fixed in 0.6.0.

Found by a model, running the build: `JointMembershipTest.aNewcomerThatAloneHoldsItsAdmissionIsElected` failed in one of two runs on an idle machine.

**Cause.** Only the newcomer held the entry that admitted it, and that entry was never committed. If the old members elect a leader before they hear of it, they may rightly go on without it. The test let the nodes race, and demanded the other outcome.

**Fix.** Two tests replace it, and each forces the order of the starts. `...IsElectedIfTheOthersHearOfIt` keeps the old assertions. `...AndStartsLateCanBeAddedAgain` holds the other outcome to being harmless. The system was not changed for this.
