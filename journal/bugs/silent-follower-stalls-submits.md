# A silent minority stalled submits

Status: fixed in 0.6.0.

Found by a model, testing the core.

**How it showed.** With two of five paused, the 129th submit in 100 s waited 95 s.

**Cause.** Demands for chunks went to all followers on one pool, and those to a silent one held their threads for 100 s.

**Fix.** Each follower has its own pool of 32. A demand that had to queue is dropped once the majority has answered; that follower heals by itself.
Two members with one address, as during a replacement, are also asked only once.

**Test.** `SilentFollowerTest`, and the find's script, whose slowest submit now takes 1 s. The shared address has no test.

**Cost.** None known.
