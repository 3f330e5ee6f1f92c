# Protobuf files pass with no delimiters, and fail with them

Status: open.

**Found by** a model, testing the clients and connectors.

**Kind:** false pass, and false fail.

**Promises:** a file that no reader can read is malformed-output. Needs mvn. A FileSink's Encoder writes Protobuf. With message.writeTo (bare) nothing parts the messages,
and a reader gets one row from a whole file. With writeDelimitedTo (delimited), Protobuf's own way, it gets all.

**Expected:** bare does not pass, and delimited does not fail.

**Happens:** the reverse. (docs/flink-files.md says that a row is "the bytes of each record", but not that this passes an unreadable file, and the result says "proved
loss".)

**Cause:** PartRows.records cuts the file at the writer's marks, which no reader has.

**Why it is open.** No fix has been tried yet.

**Test.** `checks/open-bugs/run sinks/protobuf-files-are-split-by-the-writer` shows it on the packaged product.
