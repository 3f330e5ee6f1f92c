# A row could not name its day with Avro's `date`

Status: fixed in 0.6.0.

**Found by** a model, testing the schemas. `day: window.start` was accepted, and every row was then taken for a window in January 1970.

**Cause.** The days were read as milliseconds.

**Fix.** A `date` that names a window's bound is converted, and is refused unless the windows are whole days. A query's `DATE` is a
number of days in Avro.

**Test.** `SchemaRowsTest.aDateNamesTheWindowOfItsDay`. The query's `DATE` is in `DatesTest`, which was written later. With the fix's branch taken out of `Query`, it fails: it gets `1970-02-01` in place of 31.

**Cost and limits.** Any other `date` stays a number of days, since a formula's type does not tell a time from an integer, and a copied
date must still agree.
