# A test of the guard depended on an order of threads

Status: fixed in 0.10.0.

**Found by** a model, running the unit tests beside a build.

**How it showed.** `ContractIT.itWithholdsOnlyWhatWasTooLateBeforeARestore` failed once for the interval join, since the guard had withheld nothing that plain Flink counted.

**Cause,** by reading. It was not reproduced. The join's channels race, so plain Flink can drop the very events that the guard withholds. The difference between the two runs is then empty.

**Fix.** For the shapes that race, the guarded run alone must show it: some event behind the restored watermark, and not behind the source's, is uncounted. So the test still fails if the guard stops nothing. The other assertions and the product are unchanged.

**Test.** The same one.
