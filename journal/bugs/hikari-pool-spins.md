# A sink on HikariCP spun until the watchdog ended it

Status: fixed.

**Found by** a model, testing the connectors, with HikariCP 5.1.0.

**Cause.** [A pool's work runs in place](../library-pools.md). HikariCP's opens a connection, and then spins until the borrower takes it, who is further up the same stack.

**Fix.** Its hand-off gets a queue that holds the connection. Ending the spin instead would leave the borrower waiting for a hand-off that never comes.

**Cost.** One class of one library is changed. Other pools are untested.

**Test.** `ConnectionPoolIT`. Before the fix it would hang, so a like job was replayed from the command line, where it was stopped.
