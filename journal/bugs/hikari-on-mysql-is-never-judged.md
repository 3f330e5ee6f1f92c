# A sink on HikariCP got no verdict with MySQL

Status: fixed.

**Found by** a model, testing the connectors. Every trial was inconclusive: "The job calls Connection.isReadOnly, which is not simulated."

**Cause.** The pool asks each new connection for its settings, and [its test](hikari-pool-spins.md) had only PostgreSQL, whose real driver runs.

**Fix.** The stand-in answers `isReadOnly` and `getTransactionIsolation`, and takes `abort` for `close`.

**Test.** `ConnectionPoolIT`, on both databases.
