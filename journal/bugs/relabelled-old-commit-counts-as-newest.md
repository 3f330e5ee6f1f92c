# An old commit under a new label turned the list of pipelines green

Status: fixed in 0.10.0.

Found by a model, testing the dashboard of 0.9.0. It is what was left of [that bug](pipelines-page-shows-a-broken-pipeline-as-green.md).

**Cause.** Such a run has the jars and the spec of a revert. To take an old build at a new size for old hid real commits in `GateHistoriesTest`.

**Fix.** `Repeats` goes by what else the client has said. A run of an old build is no new commit if it has the link of that build's earlier run, which in CI is the commit's page. Nor is it if it names no branch, and that run did.

**The limit.** Where no run names a branch or a link, the two histories are the same requests, and no rule can part them. The first test of this bug had such a history. The newest label then counts, as the manual says.

**Tests.** `MainBranchTest.anOldCommitUnderANewLabelIsNotTheNewest_butARevertIs` and `aLinkThatNeverChangesHidesNoRevert`.
