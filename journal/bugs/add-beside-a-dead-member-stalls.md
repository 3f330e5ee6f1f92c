# `cluster add` beside a dead member stalls if the newcomer restarts

Status: fixed.

Found by a model, reading [the fix of `replace`](replace-stalls-when-newcomer-restarts.md). With one of three dead, a fourth got its vote. So did the replacement of a member that was alive.

**Cause.** A majority of four then needs the newcomer. After a restart it can rejoin only under a leader, or once the dead one answers.

**Fix.** The leader refuses a newcomer that a majority would need, and names the members to start, replace or remove first.

**Cost.** With one of three or two of five dead, the dead go first.

**Test.** `ReplacementTest.noVoteGoesToANewcomerThatAMajorityWouldNeed`.
