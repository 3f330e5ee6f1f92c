# A JDBC address could name another schema

Status: fixed.

**Found by** a model, testing scripts and recordings.

**How it showed.** `contract.ddl` had `?currentSchema=prod`, and the script `?currentSchema=staging`. The run passed.

**Cause.** Every parameter was cut off before the comparison. An address of another shape, such as SQL Server's or Oracle's, was not compared at all.

**Fix.** `JdbcAddress` takes out only hosts, secrets and a list of tuning parameters. The rest must agree, in any order. If the file has an address, the script must have one too, and an unfilled `${URL}` is none.

**Cost.** An unlisted parameter, such as `serverTimezone`, must change in the file too. A file with no `url`, as 0.7.0 copied it, still says nothing of the database.

**Test.** `AgreedTablesTest.ofAJdbcAddressOnlyTheFreePartsMayChange`, on ten shapes of address.
