# Older releases' seeds do not replay during a rotation

Status: fixed.

**Found by** a model, testing the operator's tools. While a client's file held the old and the new authority, no seed of 0.6.0 replayed.

**Cause.** The kept release got the user's file, and releases before 0.7.0 read only the first certificate in it.

**Fix.** Such a release gets a private copy with the one authority that vouches for the leader, and the coordinators that it vouches for.

Putting the new certificate first only moves the gap to the steps before. No one order is right while the members differ.

**Cost.** One more round of handshakes. If the lead passes to a node of the other authority in mid-replay, the command fails and can be repeated. A command of 0.6.0 that is run by hand still reads one certificate.

**Test.** `AccessTest.aReleaseThatReadsOneAuthorityIsGivenTheLeadersAtEachStepOfARotation`. Only the find's script ran the real 0.6.0.
