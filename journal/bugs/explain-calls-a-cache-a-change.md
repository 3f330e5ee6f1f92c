# `explain` took a filled cache for a changed record

Status: fixed in 0.7.0.

**Found by** a model, trying bugs from public reports. For every SQL job whose cause it did not know, `explain` began with "Calc[2] changes in place
what the source emits", and pointed at object reuse. No job did that.

**Cause.** `explain` compares records by their fields, so as to call none of the job's code. Flink SQL's string has two forms, a `String` and its bytes,
and fills in the missing one when it is first used. So an operator that only read a string had changed its fields.

**Fix.** `ObjectText` takes Flink SQL's strings and decimals by their value, and leaves out the size and hash that Protobuf memoizes.

**What lost.** Leaving out every `transient` field. Guava's and fastutil's collections keep their items in those, so different records would look alike.

**Test.** `ObjectTextTest`.

**Limits.** A cache in a class of the job's own still looks like a change. The lead shows the record before and after, so a reader can tell.
