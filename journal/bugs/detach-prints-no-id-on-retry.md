# `run --detach` printed a report in place of the id

Status: fixed in 0.6.0.

Found by a model, testing the clients. A retried job then could not ask for the status.

**Cause.** A run that had already ended was concluded as if the command had waited.

**Fix.** It always prints the id, or the JSON, and exits with 0.

**Test.** `GateIT`.

**Cost and limits.** None.
