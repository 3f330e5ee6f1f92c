# A closed MySQL statement still wrote

Status: fixed.

**Found by** a model, testing the connectors. Its sink closed its one statement after each row, and passed. The real driver refuses the second row.

**Cause.** `close` only emptied the batch.

**Fix.** A closed statement throws the driver's error at every call.

**Test.** `MysqlFidelityTest.anErrorHasTheDriversClass_andADuplicateNamesItsKey`, against a real server.
