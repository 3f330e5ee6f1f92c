# `'now()'` in quotes read the machine's clock

Status: fixed.

**Found by** a model, testing the connectors. Each replay of its seed had other rows.

**Cause.** PostgreSQL reads that text as `'now'`, which is refused. But our test split the text only at a space, and looked only at its first word.

**Fix.** It skips punctuation, and takes a time of day on either side, as in `'08:00 today'`. Refusing any text with such a word would refuse ordinary sentences.

**Test.** `ReplayTest.theRestIsRefusedByName`.
