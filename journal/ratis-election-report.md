# Report for Ratis's maintainers: two leaders in one term

This is written to be filed, and has not been sent.

**Affects** `ratis-server` 3.3.0, with any transport. Earlier releases were not tried.

**Summary.** `LeaderElection` changes the server's role and term without holding the server's lock across
its check and its action. A thread that is delayed after winning term T can make its server the leader of T+1,
which another server has won. Both then commit different entries at one index.

## Cause

1. `LeaderElection.server` is the `ServerInterface` adapter that `newInstance` creates for this one election. So both
   `synchronized (server)` blocks in `askForVotes` lock an object that no other thread locks, and not `RaftServerImpl`.
2. `runImpl` calls `server.changeToLeader()` after `askForVotes` has returned, outside even that block.
3. `RaftServerImpl.changeToLeader` asserts `isCandidate()`. It does not check which election, or which term, was won.

## Schedule

Three servers. Only delays are needed.

| Step | n0 | n1 |
|---|---|---|
| 1 | Wins term T. `askForVotes` returns true, and the thread is delayed | |
| 2 | Gets n1's request for T+1, and becomes a follower in T+1 | Wins T+1 with n2's vote |
| 3 | Its timer fires before an append from n1 gets through. It becomes a candidate and starts a pre-vote, still in T+1 | Leads T+1 |
| 4 | The thread of step 1 goes on. `isCandidate()` holds, so n0 leads T+1 | Leads T+1 |

A slow sync of the metadata file in step 2 holds the server's lock, and so lines up steps 3 and 4 behind it.

To reproduce it, run three servers over gRPC with election time-outs of 150 ms, 2 s and 20 s, and give n0 the longer log, so that it
refuses n1 and its timer is not reset. From the logger, hold n0's election at `result PASSED` until it logs `reject ELECTION from n1`, and
sleep 600 ms at `replies to ELECTION vote request`. Delay appends to n0 by a second with `CodeInjectionForTesting`. The log shows
`to LEADER at term 3` for both. `RaceTest.theWinnerOfOneTermDoesNotLeadTheNext` in this repository holds the same two threads directly.

## The same cause, elsewhere

`ServerState.initElection` is not synchronized, and by point 1 its caller does not hold the server's lock. An election that is delayed after
`shouldRun()` can raise `currentTerm` and overwrite `votedFor` on a server that has since become a follower or a leader.
`appendLog` stamps entries with `currentTerm`, so such a leader would write entries of a term that it never won. This is from reading the source.

## Suggested repair

Take `RaftServerImpl`'s lock in `initElection`, `changeToLeader` and `rejected`, and check under it that this election is still the server's
present one. In `changeToLeader`, also check that the term is the one that was won. `GuardedElection` in `cluster/ratis` does that around the
adapter. With it the schedule above gave one leader a term in 100 of 100 runs.

## Smaller findings, from reading

- `appendEntriesAsync` adds entries after it releases the lock under which it checked the term. A vote in between can go to a candidate that lacks
  entries which the server then acknowledges.
- `StateMachineUpdater.reload` ends by setting `RUNNING`, which overwrites a `RELOAD` that a second snapshot has set meanwhile.
- `TruncateLog` syncs neither the file nor its folder.
- `SegmentedRaftLog.get` loads an evicted segment outside the lock, so a purge can delete the file first. This one we have provoked.

## Searching for more races

`DelaySearch` holds threads around locks, syncs and hand-offs, by a seed. Jars after its last argument replace the build's: with `tidemark-consensus.jar` and `ratis-server.jar` of 0.4.0, 3 of 171 histories had two leaders.
