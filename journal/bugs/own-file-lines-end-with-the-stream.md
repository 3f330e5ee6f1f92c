# Closing a stream ended its last line, and flushing hid it

Status: fixed.

**Found by** a model, testing the sinks. A sink that appended rows with no last line break glues two rows on a real disk, and passed. One that wrote the break before each row failed with `lost`.

**Cause.** An unfinished line belonged to the stream, and not to the file.

**Fix.** A whole JSON object is a row as soon as it is written. The file keeps what follows its last break, and a stream that appends goes on from there, so a glued line is malformed.
Keeping plain bytes would be simpler, but a buffer that spills before a kill would then tear a line in nearly every sink that appends.

**Cost.** Lines are still never torn.

**Test.** `OwnFilesIT`, with `glues` and `leaves-open`.
