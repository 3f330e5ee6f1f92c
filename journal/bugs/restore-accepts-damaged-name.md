# A backup with a damaged entry's name was restored without that chunk

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. The restore exited 0, and the cluster was never ready.

**Cause.** A zip's checksums do not cover names, and the restore passed over names that it did not know.

**Fix.** An unknown, repeated or undecodable name is refused. Every other name is held to a digest or to the manifest. A backup
that lacks a chunk now names it before its reply begins.

**Test.** `RestoreTest.aBackupWithAFlippedBitIsRefusedOrRestoredWhole`.

**Cost.** None. A bit in the zip's closing directory, which a restore does not read, is still accepted, and restores the same
bytes. `add-harness` still does not upload a chunk that a kept release has lost.
