# A full follower never deleted expired chunks

Status: fixed in 0.6.0.

**Found by** a model, testing durability. It lacked a few small chunks, had no room for them, and kept all the dead ones.

**Cause.** Only a node that had every chunk swept, and only one with room fetched.

**Fix.** A node sweeps whenever its state is up to date, whatever chunks it lacks.

**Test.** `FullFollowerTest`.

**Cost.** None.
