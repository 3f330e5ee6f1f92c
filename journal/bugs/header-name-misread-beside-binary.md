# A header's name was misread beside binary bytes

Status: fixed.

Found by a model, testing recorded inputs and chains. In a dump by kcat with a binary trace id, the header `größe` reached the job under another name.

**Cause.** A line that is no UTF-8 is read byte by byte. Values were turned back into their bytes, and names were not.

**Fix.** A header's name, and a line's `version`, are decoded as UTF-8 from their own bytes.

**Test.** `RecordedFileTest.aHeadersNameIsTextThoughItsLineIsNot`.
