# After two full stops all waited for a removed member

Status: fixed in 0.6.0.

**Found by** a model, testing the suspects that earlier testers had left. The second stop came while the log was being replayed.

**Cause.** A replay stored each membership that it passed, also over a later one.

**Fix.** Neither the file nor the copy in memory goes back to a lower index. Besides, among equal logs a rejoining node believes
the one that knows a removal to be committed, so that a full stop just after a removal does not wait for the leaver if any member
had heard.

**Test.** `LogFolderTest.aReplayDoesNotBringBackARemovedMember` and `ProbeRoundsTest`. The copy in memory has no test of its own.

**Cost.** None.
