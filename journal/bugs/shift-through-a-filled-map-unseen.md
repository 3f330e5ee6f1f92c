# The guard missed a change of times that went through a map which only Jackson read

Status: fixed.

**Found by** a model, testing the fixes to the guard on real Flink. A decoder put the time into a map field of an envelope, which Jackson turned into the event. A release corrected the zone in that line, and the guard dropped two events.

**Cause.** The digest [left out the filling of a collection that no code reads](ordinary-commit-fails-guarded-upgrade.md). A library reads by reflection.

**Fix.** Every filling counts once a library call that counts could be given an object of the job: one that takes anything but texts, numbers, times or bytes. Collections and Flink's `Collector` are excepted.

**Cost.** In such a decoder, filling a new list counts as a change, and reopens windows once. `tidemark.guard.unchanged-times` vouches for that release.

**Test.** `DecodersTest` has two envelopes.
