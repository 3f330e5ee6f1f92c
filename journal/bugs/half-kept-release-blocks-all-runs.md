# On a small disk, a restart while the release is stored stops runs for ten minutes

Status: fixed.

Found by a model, testing the fixes to the cluster. A lone coordinator with 800 MB was restarted when it had stored 300 MB of its release. It was then not ready, and began no run.

**Cause.** [It waited for room for the whole release](small-disk-keeps-no-release.md), to pack it again. A follower, or the next leader, counted the chunks that it had copied twice in the same way.

**Fix.** `ReleaseChunks` makes the chunks straight from the release's files, with no archive on the disk. They are byte for byte those of the archive, so releases still share them. A node asks only for room for the chunks that it lacks.

**Option that lost.** Deleting the first attempt's chunks. A new leader cannot tell them from those that it has vouched for to a submit.

**Cost.** A node on which the whole does not fit cuts its release once more at each start, to count.

**Test.** `KeptReleaseTest.theChunksOfAnAttemptThatWasCutShortNeedNoRoomAgain`.
