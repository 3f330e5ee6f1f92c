# A sink that tried three times and then dropped the row passed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** It passed 60 of 60. On PostgreSQL, one terminated connection left 102 of 600 rows.

**Cause.** A refused call threw SQLSTATE 08006 and left the connection usable. And no fault refused more than two calls in a row, for any system.

**Fix.** A refused or unanswered call closes the connection and rolls its transaction back. `SystemOutages` adds refusals that last up to `longest-outage`, in which no connection opens either. One seed in four has one. It is added after the search, because a new cell would have dealt every seed other faults.

A task's action takes no simulated time, so an outage measured by the clock alone would hold a retry loop for ever. It is also used up by the job's sleeps, by a client's own patience, and a little by each refusal. It ends for a task's successor, or a right job would crash in a loop.

**Test.** `OutagesIT`, whose sink reconnects five times; `SystemOutagesTest`; and `PostgresDriverFidelityTest.aBrokenConnectionStaysClosed_andItsTransactionIsGone`, against PostgreSQL 15. The first case now fails in 21 of 60 trials, and its twin passes 60. All of `SystemOutagesTest` fails if no system is ever away.

**Cost.** A quarter of the seeds have one or two more restarts.
