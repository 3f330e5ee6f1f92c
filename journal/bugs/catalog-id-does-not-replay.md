# A write that copied an id from PostgreSQL's catalog could not replay

Status: fixed.

**Found** by reading the code. Object ids grow from trial to trial in a runner's server.

**Cause.** Nothing refused a write that reads the catalog.

**Fix.** It is refused by name.

**Cost.** A query of the catalog stays allowed, since the driver makes its own. A job that copies such a result into a row, or casts a name to its id, raises a determinism alarm.

**Test.** `ReplayTest.theRestIsRefusedByName`.
