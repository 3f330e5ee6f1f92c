# A query sorted nulls the other way round from Flink

Status: fixed in 0.6.0.

**Found by** a model, testing the fixes. A top three by a field that may be null failed against its own text, and a job that ranked nulls highest passed.

**Cause.** `Dialect` set the order on Calcite's validator, and the planner overwrites that with the connection's setting. No test sorted a null.

**Fix.** It is set on the connection. **Test.** `ArithmeticTest.nullsAreTheLowestValues`. **Cost.** None.
