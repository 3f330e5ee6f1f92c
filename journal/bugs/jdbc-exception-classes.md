# An insert that caught the driver's own exception failed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** A sink that takes a duplicate key for "already written" ended in `crash-loop` if it caught `PSQLException` or `BatchUpdateException`.

**Cause.** Every rejection was a bare `SQLException`.

**Fix.** `DriverErrors` makes the job's own `PSQLException`, or JDBC's subclass for the state on MySQL, and wraps it for a batch. A duplicate's message begins as the server's does, since jobs match on that.

**Test.** `PostgresDriverFidelityTest.aDuplicateKeyComesInTheDriversOwnClasses`, against PostgreSQL 15.

**What is left.** The server's message names no constraint. MySQL's classes were written from memory of its driver, and not run against it.
