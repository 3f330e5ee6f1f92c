# `tidemark_ready` was 1 with no leader

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools.

**Cause.** `NodeStatus.ready` left the leader out, and only some of its readers added that.

**Fix.** It is part of `ready`, so the metric, `cluster status` and the health route agree.

**Test.** `SilentFollowerTest.aNodeThatKnowsNoLeaderIsNotReady`, and the find's script.

**Cost.** None.
