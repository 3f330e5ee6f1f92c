# Beside a large library, the guard missed a change of times in another package of the job

Status: fixed.

**Found by** a model, testing the fixes to the guard on real Flink. A decoder in `payments.decode` called jsoup, and a release corrected a zone in `payments.time`. The guard kept its watermark, and dropped two events.

**Cause.** When [its first budget](guard-stalls-main-on-third-party-library.md) ran out, the digest read only packages that began as a function's did, and that partial digest was trusted.

**Fix.** There is one attempt. It skips only libraries that it knows by name, which now include fastjson, JsonPath, jsoup, SnakeYAML and Byte Buddy. If the budget runs out, the guard covers only failovers.

**Cost.** Another large library can delay each submission until the budget is spent, which once took 15 s with Byte Buddy. That job's deployments are then as in plain Flink.

**Test.** `DecodersTest.anotherPackageOfTheJobCountsBesideALargeLibrary`.
