# Two builds stay joined after a trial reads the stamp in which they differ

Status: open.

Found by a model, mending [the case where the trial comes first](bug-right-build-inherits-failure-of-read-stamp.md). Two builds of a revision are submitted before any trial has opened the file of stamps, whose name is not in the jars. One fails because of its stamp. The right one then fails too, under any label.

**Cause.** `Kin` does not keep the entries in which joined builds differ, so it cannot part them. No fix has been tried. A new build under a new label is not affected.

**Test.** `JarIntakeTest.buildsThatWereJoinedBeforeAStampWasReadStayJoined`, marked as expected to fail.
