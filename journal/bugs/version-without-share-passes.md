# A version with no share was never tested, and nothing said so

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. With shares for two of three versions, the reference pipeline's planted bug `unit-ignored`
passed 100 of 100 trials.

**Cause.** A version that was left out got the share 0, and nothing asked whether each version had been read.

**Fix.** Shares must name every version. One of 0 is listed as not checked. If any other version is read in no trial, as with a share
too small to be drawn, the run is inconclusive.

**Test.** `SchemaValuesTest.everyVersionNeedsAShare` and `VersionGapsTest`. The first failed on 0.5.0, and both of the other's tests
fail with the fix taken out.

**Cost and limits.** A spec that leaves a version out must now say `v3: 0`. Pairs of a producer and a consumer that never met show only
in the coverage.
