# A duplicate's message named another key than MySQL does

Status: fixed.

**Found by** a model, testing the connectors. Its right sink looked for `PRIMARY` in the message, and failed.

**Cause.** The stand-in named a key by its columns, and left the value out.

**Fix.** Keys keep their names, or get those that MySQL gives, and the message has the stored row's values.

**Test.** `MysqlFidelityTest.anErrorHasTheDriversClass_andADuplicateNamesItsKey`, against a real server.
