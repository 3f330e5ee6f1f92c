# A blank node gives jars to a revoked token

Status: fixed.

**Found by** a model, testing the operator's tools. The node fetched the chunk from a peer with its own certificate, and served it.

**Cause.** Each node checked tokens by its own state, and any node served chunks.

**Fix.** A token gets a chunk only from the leader, after a read barrier. Every read checks its credential again after its action, since the barrier may bring a revocation. A worker gets chunks only from a node that has caught up and knows a leader.

A node that is cut off still shows its own metrics and status by the tokens that it knows, since those are needed most when there is no majority.

**Cost.** A replay's downloads all go to the leader, and wait while there is none.

**Test.** `AccessTest.aNodeWithNoMajorityShowsNoJarAndGivesNoFinalAnswer`.
