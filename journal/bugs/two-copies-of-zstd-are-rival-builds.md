# Iceberg beside a Kafka connector was taken for a stale build

Status: fixed.

**Found** while rerunning [a script for Iceberg](iceberg-changelog-never-passes.md). Its `lib/*.jar` was refused, since two jars hold different releases of Zstandard's classes.

**Cause.** Jars in one glob may overlap only in the packages of known libraries, and that one was missing.

**Fix.** It is listed, with Snappy, Caffeine and RoaringBitmap, which connectors also bundle. Any other overlap still needs its jars named apart.

**Test.** `PlainMeaningTest.aGlobMayMatchLibrariesThatOverlapButNotTwoBuildsOfAModule`.
