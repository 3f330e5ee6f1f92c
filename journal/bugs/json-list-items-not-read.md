# A list's items were never found in a recorded or chained record

Status: fixed.

Found by a model, testing recorded inputs and chains. With `items[0].price`, a right chain failed, and on a recording a job that writes 0 for every order passed.

**Cause.** The writer followed `JsonPath`. The reader split a name at its dots, and took what lay inside anything but an object for null.

**Fix.** The reader follows `JsonPath` too. An item past a list's end is null.

**Cost.** None.

**Test.** `RecordedFileTest.generatedEventsComeBackTheSameFromTheirLines` has an input with lists. The round trip existed, and lacked this shape.
