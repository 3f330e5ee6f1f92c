# JSON in UTF-16, or with a member twice, passes

Status: fixed.

**Found by** a model, testing the connectors. No reader of UTF-8 can parse the first, and readers disagree on the second.

**Cause.** Jackson guesses the encoding, and keeps a member's last value.

**Fix.** Both readers of rows turn those two features off. Rows that fit a known template do not pay for it.

**Test.** `OutputSchemasTest.jsonIsWholeAndInUtf8_andNamesEachMemberOnce`.
