# A cluster of one served without its newest log segment

Status: fixed in 0.6.0.

Found by a model, testing the operator's tools. With the open segment gone or empty, as a repair of the file system can leave it, the node was ready, had lost 100 acknowledged verdicts, and saved second ones.

**Cause.** [The check of segments](lone-node-drops-damaged-log.md) reads those that are there. A log without its last one looks whole, and a lone node has no peer to say otherwise.

**Fix.** A lone node notes one index of each segment in the file `reached`, before it acknowledges anything in that segment. It does not start if its log ends before that, or before its own snapshot.
The find suggested the snapshot alone. That misses every segment that was begun after the last snapshot.

**Test.** `BrokenDiskTest.aLoneNodeWhoseOpenSegmentIsGoneOrEmptyDoesNotStart`.

**Cost.** One synced write for each segment, in a cluster of one. One new file, which earlier releases ignore.

**Limit.** A segment that is cut short, but not to nothing, still looks like a torn write. Only a second copy can tell them apart.
