# After a short gap, one side of a tie confirms itself

Status: fixed.

Found by a model, testing the fixes to the gate. One worker failed a seed and another passed it. Both were silent for 20 s, and came back. One then confirmed its own word, so a right job failed, or a disputed one passed.

**Cause.** A worker that joins after another was last heard [may be that one under a new name](renamed-worker-confirms-own-exception.md). After the gap that held for both, so the denial was taken for the worker's own wavering.

**Fix.** A seed's `Testimony` remembers which of its witnesses were there at the same time. Those stay two.

**Cost.** Such a tie is inconclusive until a third worker comes, as it is without a gap. A witness that first came after the finder had left for good may still be taken for the finder.

**Test.** `ContestsTest.aTieOutlastsAGapInWhichBothWorkersAreSilent`.
