# One null parent hid that no record had a nested field

Status: fixed.

Found by a model, testing recorded inputs and chains. The topic had `item.qty`, and the job read `item.quantity`. With `"item": null` in one of 600 records, the run proved its values.

**Cause.** All that is inside a null is null, and a null counted as present. So did a place past the end of a list.

**Fix.** Such a record now shows nothing. A field is lacking if some record lacks it and none shows it.

**Dropped.** Counting it as lacking. A right Avro chain whose parent is always null would then fail, though its schema has the field.

**Test.** `RecordedFileTest.aNullAroundAFieldDoesNotShowThatRecordsHaveIt`.
