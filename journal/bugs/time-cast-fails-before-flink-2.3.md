# A query meant Flink 2.3 for a script on an older release

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** On 1.20, 2.1 and 2.2, `CAST(ts AS TIME(3))` failed its own query: expected `06:43:24.763`, actual `06:43:24`. On 2.1, `LIKE '%\_'` gave other rows than on 2.3.

**Cause.** The query's engine was held to Flink 2.3 alone, and did not know the script's release.

**Fix.** `Release` translates a script's query into what means the same in 2.3. [The comparison on each release](../a-query-on-each-flink.md) gave its rules. An `INSERT` now also casts a time of day to its column's digits.
Refusing these casts was dropped, as it would stop a right filter on trading hours.

**Cost.** Such a query means something else once `flink-version` changes, as the script does.

**Test.** `OwnQueryIT.timesOfDayAndBackslashesMeanWhatTheScriptsReleaseMeans`, on all four planners.
