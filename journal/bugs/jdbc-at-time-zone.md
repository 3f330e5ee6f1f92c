# `AT TIME ZONE` meant something else than on PostgreSQL

Status: fixed in 0.6.0.

Found by a model, testing the JDBC sinks against PostgreSQL 15.

**How it showed.** Right upserts with `to_timestamp(? / 1000.0) AT TIME ZONE 'UTC'` failed in every seed whose zone is not UTC, and one that was nine hours wrong passed.
So failed a cast of the text `2023-11-14T22:14:00Z` to `timestamp`.

**Cause.** H2's operator keeps the instant. PostgreSQL's turns an instant into a wall clock, and a wall clock into an instant. H2 also converts a text's offset, which PostgreSQL drops.

**Fix.** `PostgresZones` asks H2 for the operand's type, and puts the matching call in its place. For that the `java.time` parameters now have the types that the driver gives them.

**Test.** `PostgresStatementsFidelityTest.aZoneMeansWhatItDoesThere` sends 18 expressions to both. 15 differed before.

**Cost.** A zone that is a parameter or an abbreviation makes the trial inconclusive, and so does a `MERGE`'s source column with no cast before the operator.
