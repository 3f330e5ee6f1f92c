# Two scripts that shared no topic passed as a chain

Status: fixed.

Found by a model, testing recorded inputs and chains. The writer had moved to `mid-v2`, and the reader still read `mid`.

**Cause.** Only `from` joined the two.

**Fix.** Two scripts are refused unless their tables name the same topic, after hints. Brokers are not compared, since one cluster has many addresses.

**Dropped.** The same rule for jars. Their topics are mostly options, which a spec need not set as production does, and a chain of two differently named ends has always been allowed. There, `from` is the user's word.

**Cost.** A script that reads a mirror must name its topic by a variable.

**Test.** `LogsTest.twoScriptsMustAgreeOnTheTopicAndItsKeys`.
