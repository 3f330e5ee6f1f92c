# A flipped bit in the cached JDK patch changed verdicts

Status: fixed in 0.6.0.

Found by a model, testing the workers. With one chosen bit flipped in `java-base-*.jar`, three failing seeds of twelve were saved as passes. The file lies outside the data folder, so no wipe cured it.

**Cause.** [The check of cached jars](damaged-jar-cache-decides-verdict.md) covers those that we read ourselves. The JVM reads this one, and checks nothing.

**Fix.** Each of the two jars ends with a checksum of all its other bytes, and is made again before a runner starts if that does not match. The entries' own checksums would miss a damaged name in the zip's directory.
The release's own jars had the same gap, and are now [checked at the start](unpacked-over-old-release-fails-right-job.md).

**Test.** `PatchFilesTest`.

**Cost.** Half a megabyte read for each runner.
