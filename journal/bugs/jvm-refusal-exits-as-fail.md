# A JVM that refused its options looked like a failed contract

Status: fixed in 0.6.0.

Found by a model, testing the clients. `TIDEMARK_JAVA_OPTS=-Xmx256m` gave exit 1.

**Cause.** The launcher's own initial heap and collector clashed with the user's, and the JVM exits with 1.

**Fix.** The launcher drops its own where the user sets such options, and tries the user's with `-version` first; a refusal is exit 3.

**Test.** `GateIT`.

**Cost and limits.** One more JVM start, only if such a variable is set. Options for a debugger are not tried.
