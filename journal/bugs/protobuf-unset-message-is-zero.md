# An unset Protobuf message was read as zeros

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. A job that left an `Int64Value` unset passed where 0 was due, and no contract could ask for
null.

**Cause.** A nested message was never nullable, and its members' defaults were filled in even if it was absent.

**Fix.** Unless it is `required`, it is a nullable record. Its defaults apply once it is there. In inputs it is sometimes unset.

**Test.** `SchemaRowsTest.anUnsetMessageIsNullAndAnEmptyOneZero`, and `SchemaPairsTest`.

**Cost and limits.** A job that reads through the getters sees 0 where the truth is null, and its formula says so with `coalesce`. The
other choice, a truth of 0, would leave no way to speak of an unset message.
