# A cluster of one cut its log at a flipped bit

Status: fixed in 0.6.0.

**Found by** a model, testing durability. It started with a warning, listed 300 of 1,000 verdicts, and saved second ones.

**Cause.** Ratis was told to take any failed read, at any offset, for the end of the log, so that a torn write would not stop a
node.

**Fix.** `SegmentCheck` reads each segment first. It cuts only a torn end: an entry of the open segment that ends with the file or
has zeros for a sector or for its checksum. Anything else stops the start, in a group of any size, and the file is left alone. Ratis now throws at a
failed read.

**Test.** `SegmentCheckTest` flips every bit of a segment's entries, and tears it at sectors.
`BrokenDiskTest.aLoneNodeWithAFlippedBitInItsOpenSegmentDoesNotStart` uses a real one.

**What would not do.** Looking only for sound entries behind the bad one misses a bit in the last entry, which may be acknowledged
too. And a bit that makes a length larger runs the entry into the padding, where it looks torn; so the check tries whether the
entry is whole with another length.

**Cost.** The log is read twice at a start. If a loss of power writes a later sector and not an earlier one, a cluster of one does
not start, since that looks the same as a lost sector. A sector of the very last entry that the disk turns to zeros still passes
for a torn write.
