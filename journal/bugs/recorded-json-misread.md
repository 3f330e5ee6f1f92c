# Three kinds of sound JSON in a recording failed a right script

Status: fixed.

**Found by** a model, testing recorded inputs. A script failed its own text as the query on `0.00000012` in a `STRING` column, on `-0.0` cast to `STRING`, and on a record that is a list of rows.

**Cause.** Numbers were read as `BigDecimal`, which forgets the spelling and the sign of zero. A payload that was given as an object was even played so. A list counted as unreadable.

**Fix.** `SpelledJson` keeps each number as written, for the job and for the oracle. The other two are refused by name:

- The bits of -0.0 are those that stand for null in a true value. So a file that has one is refused if a query [casts that field to a text, or groups by it](recorded-minus-zero-still-fails.md).
- Only some jobs read a list of objects, or an object with more behind it. Its line must say `"unreadable": true`, or be split.

**Cost.** A dump with such records needs that mark.

**Test.** `RecordedFileTest`, where 5 cases failed before the fix, and `SqlInputsIT.aQuerySeesTheSignOfARecordedZero`.

A saved case still wrote such numbers from a `BigDecimal`, until 0.9.0. It now keeps the record's bytes (`RecordedFileTest.aCaseKeepsThatSpelling`).
