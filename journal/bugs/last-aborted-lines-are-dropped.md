# Aborted lines at the end of a recorded partition were not played

Status: fixed.

**Found by** a model, reading the code. A reader without `read_committed` never got those records. If a file had no others, its log did not even show a transaction.

**Cause.** A log keeps aborted records before the committed one that follows them, and none followed.

**Fix.** They lie before their partition's last committed record. A right reader sees no difference.

**Left.** A partition with only aborted lines stays empty. Chains and saved cases are played as before.

**Test.** `RecordedFileTest.anAbortedLineAtTheEndIsPlayedToo`.
