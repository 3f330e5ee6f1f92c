# A recording in seconds was read as January 1970

Status: fixed.

Found by a model, writing jobs after public reports. A week of 2026 in seconds was played as ten minutes of 1970. The job also took the numbers for milliseconds, so it agreed with its contract, and passed with its values proved.

**Cause.** A time with no spelling was in milliseconds. That is a choice for generated records, and a guess for recorded ones.

**Fix.** A recorded input whose time is a bare number is refused until it has `time-unit`. [The options](../drafts-from-connectors.md#the-unit-of-a-recorded-time) are in the journal.

**Test.** `RecordedFileTest.aRecordingWhoseTimeIsABareNumberIsRefusedWithTheLineThatSaysItsUnit` and `aTimeIsReadInTheUnitThatTheSpecSays`.
