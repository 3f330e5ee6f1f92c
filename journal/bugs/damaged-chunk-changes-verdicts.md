# A flipped bit in a chunk gave a wrong job a pass

Status: fixed in 0.6.0.

**Found by** a model, testing durability. A bit in an entry's name, on the leader only, hid a resource from the job. The passes
were saved for good.

**Cause.** A chunk that had once been found sound was trusted for as long as submissions renewed its pin. The jar's index was
built from it unchecked, and got a digest of its own.

**Fix.** Every read for an index checks the digest, and fetches a sound copy if it must. A node vouches for a chunk without
reading it only for 5 s after it last did.

**Test.** `DamageTest.aChunkThatIsDamagedJustAfterItWasCheckedGetsIntoNoIndex`. The lapse after 5 s has no test of its own.

**Cost.** A submission hashes its chunks at least twice on the leader, shared ones included. Not timed.
