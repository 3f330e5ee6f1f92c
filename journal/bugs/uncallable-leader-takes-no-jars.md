# A leader that its followers could not call took no new jar

Status: fixed in 0.6.0.

Found by the fault suite, in 500 faults on three coordinators (seed 9203). Under a one-way partition no verdict was saved for 6.7 s, where 3 s are allowed. The leader kept the lead and saved what workers sent.
But every submit with a new jar hung for all 12 s of the fault, and the workers ran out of trials. It was so in 0.5.0 too, where a backlog had hidden it.

**Cause.** The log needs only calls from the leader, and chunks needed calls to it. It did not hand over, since clients still reached it.

**Fix.** If no majority has the chunks after a second, or a follower says that it could not get them, the leader asks what each lacks and sends that.

**Why not hand over.** The leader cannot tell a follower's call from a client's without a new message either, and a slow copy of a large jar would then cost an election.

**A wrong guess.** We first suspected the new backoff of the workers, and then the busy machine. The history showed leases of no trials, and submits that all ended in the same tenth of a second.

**Test.** `SilentFollowerTest.followersThatCannotCallTheLeaderAreSentItsChunks`, for silence and for a refused connection.

**Cost.** Two more routes between coordinators, which earlier releases answer with 404. When followers are slow, one more stream sends chunks that they may be fetching already.
