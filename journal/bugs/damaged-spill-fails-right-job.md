# A damaged spill file failed a right job for good

Status: fixed.

Found by a model, testing the workers. Bits flipped in the oracle's spill, and the seed failed. Its recheck raised an alarm, but the failure stayed, under every label.

**Cause.** The file had no checksum, a short read was taken for its end, and one worker's word saved a finding.

**Fix.** Each block has a CRC in memory (`BlockSums`), in the spill and in the mapped file of recordings and chains. A mismatch is the machine's failure, and the trial runs again.
For the other ways in which a machine can be sick, [a finding is confirmed before it is saved](../confirming-findings.md). [Some remain](sick-machine-is-believed-alone.md).

**Cost.** A write of part of a block first reads it. Past its first 8 MiB, each use of a recording checks 512 bytes, and the sums take under 1% of its size in heap.

**Tests.** `ScratchFileTest`, `MappedPagesTest`, `ConfirmedFindingsTest`, `HistoryTest`.
