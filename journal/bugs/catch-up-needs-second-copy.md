# A paused follower filled its disk with a second copy of the state

Status: fixed in 0.6.0.

**Found by** a model, testing durability. It exited, and again at its next start.

**Cause.** A snapshot was received beside the old state with no look at the free space, and what a failed transfer left was kept.

**Fix.** The follower compares the manifest with its free space first. If the snapshot fits only in place of its own state, it
gives that up: its log lacks the snapshot's last entry, so a majority without it holds all that it held, and it cannot be elected.
If it stops before the snapshot is in, it starts with its term and nothing else. If the snapshot does not fit even so, it stays
up, is not ready, and says how much it lacks. A failed transfer's files are deleted, and so is the old snapshot after a good one.

**Test.** `TightDiskTest`, which tells the node a figure for its free space. The script that found it uses a real, small file
system.

**Option that lost.** Only refusing keeps the node up, but it would never catch up, though it has room for all that it missed.

**Cost.** If the leader changes after the state was given up, and the new one sends entries and no snapshot, the node exits once
and refills at its next start. That path has no test.
