# A right chain over lines of text failed

Status: fixed.

Found by a model, testing recorded inputs and chains. Each job passed alone. As a chain, the writer was blamed for rows that "cannot be read as json".

**Cause.** An input with a `template` has the format JSON, and nothing reads a template back.

**Fix.** The spec is refused by name, for recordings too. A template that is a JSON object with each field under its own name is still read.

**Dropped.** Parsing by the template. Nothing in it is quoted, so a comma in a value makes it ambiguous.

**Cost.** Such jobs cannot be chained.

**Test.** `RecordedFileTest.aTemplateIsRefusedUnlessItNamesEachField`.
