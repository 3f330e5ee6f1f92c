# Keeping the release filled each leader's disk

Status: fixed in 0.6.0.

Found by a model, testing the cluster.

**How it showed.** After an upgrade on disks with 200 MiB free, each leader wrote a zip of 267 MB, exited, and could not start again.

**Cause.** The release was packed with no look at the room, and the zip was deleted only after the check for space at a start.

**Fix.** It is put off, with a warning, until the leader has room for it twice and every member that answers has room for it once. The zip goes on any
failure, and a node deletes its leftovers, those of 0.5.0 too, before it opens anything.

**Test.** `KeptReleaseTest` shows the putting off and the leftovers. The find's script, on real small disks, now has no exit.

**Cost.** On a small disk the release is not kept, though it might have fitted by sharing chunks with another.
