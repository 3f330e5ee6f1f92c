# A MySQL float passed with digits that no reader gets

Status: fixed.

**Found by** a model, testing the connectors. A job passed that wrote 12345.67 to a `float`, which a client reads as 12345.7.

**Cause.** The oracle got the stored number, and MySQL sends six digits of it. The fidelity test compares stored numbers, and so missed it. A real server sent 41943044 as 41943000.

**Fix.** The oracle gets six digits. Expressions still see all.

**Cost.** A reader with server-side prepared statements gets more than a trial grants.

**Test.** `MysqlTest.aReaderGetsSixDigitsOfAFloat`.
