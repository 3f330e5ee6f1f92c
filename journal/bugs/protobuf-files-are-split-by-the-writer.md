# Files of Protobuf were split where only the writer could

Status: fixed.

**Found by** a model, testing the sinks. An encoder that called `writeTo` passed, though a reader gets one row from such a file. One that called `writeDelimitedTo` failed.

**Cause.** A binary file was cut where each record began.

**Fix.** Each message must begin with its length, as a varint or in four bytes. Otherwise the whole file is one message, as for a reader. Avro needs none: its schema says where a record ends.

**Cost.** None.

**Test.** `LengthPrefixTest`.
