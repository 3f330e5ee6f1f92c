# Before sessions, the guard drops events that an unseen change moves back by under 15 minutes

Status: fixed in 0.9.0, where [the deployer names a timeline](../guard-with-a-named-timeline.md) and the guard guesses nothing. The rest of this page describes 0.8.0.

**Found** while [mending a wrong restart before sessions](backlog-refutes-a-sessions-watermark.md). The guard sees a shift in the job's code by its digest. [One that it cannot see](guard-misses-shift-outside-the-code.md), as in a schema or a file,
is left to the first records, and before sessions they count only from 15 minutes behind. After a smaller shift, each event whose session would end behind the restored watermark is too late, until the times have caught up. Those are logged and counted.

**Why it was open.** An unchanged job's backlog looks the same, and counting it reopened sessions of the right `flink-visits`. Only keyed state could tell which records an open session still takes. Reset the guard in such a release.

**Test.** `SideBySideIT`, on real Flink.
