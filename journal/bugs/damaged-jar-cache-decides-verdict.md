# One flipped bit in a worker's jar decided a verdict

Status: fixed in 0.6.0.

Found by a model, testing the workers. A bit that changed under `jars/` passed a wrong job, recheck included, and another failed a right one.

**Cause.** Chunks were checked only on their way into the sparse jar, and `ZipFile` checks no CRC.

**Fix.** Each entry that a runner reads is held to its CRC-32. One that differs is treated as a hole and filled in again; if it still differs, the machine is at fault. The manifest, which `JarFile` reads by itself, is checked first. A flipped bit in the list of entries would hide a class with no error at all, so the agent keeps that list's checksum, and writes it again if need be before a runner opens the jar.

**Test.** `TroublesTest.aFlippedBitIsMendedOrElseNoted`, `SparseJarTest.aDirectoryThatIsDamagedOrGoneIsWrittenAgain`. The finder's script passes. The case in `SparseJarTest` was later seen to fail with the fix taken out.

**Cost.** A CRC for each class that is loaded, and one pass over the list each time a runner changes commit; not measured. A jar that was built with wrong CRCs, which a plain JVM loads, now gets no verdict, and the reason names the entry.
