# MySQL's errors were not of the driver's classes

Status: fixed.

**Found by** a model, testing the connectors. Its sink caught `CommunicationsException` and forgot the row. That catch never ran, so the job restarted and passed.

**Cause.** The stand-in threw JDBC's superclasses. The fidelity test compared only those.

**Fix.** It makes `CommunicationsException` and `MysqlDataTruncation` from the job's own driver. Copies in the overlay would have hidden the driver's, with other constructors.

**Test.** `MysqlFidelityTest.anErrorHasTheDriversClass_andADuplicateNamesItsKey`, against a real server. `MysqlTest` has the broken connection.
