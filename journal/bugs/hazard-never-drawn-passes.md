# A short run never draws a hazard, and passes without saying so

Status: fixed in 0.7.0.

**Found by** a model, writing jobs as a team would. Its job changes an object after `MapState.put`, which RocksDB loses. Ten trials from seed 0 passed.

**Cause.** Whether a seed copies state was a draw of one in four. Of the seeds 0 to 15, only 11 and 13 drew it. Any ten seeds miss it with a chance of 6%.

**Fix.** `Hosting` goes by turns. Of any four seeds in a row, one copies state, one loses static fields at a restart, and one keeps them. A run with no copying seed lists that as not checked.
Turns alone would tie copying to odd seeds, and so never to one without shortcuts. So every 34th seed copies too.

**Not changed.** Other hazards are still drawn, such as an outage of the outside systems, and hashes that differ between task managers.

**Tests.** `HostingTest`, and `KeysByBytesIT` with four seeds.
