# A sample's ids lost their form in its copies

Status: fixed.

Found by a model, testing samples. `T-004100` became `T-0`, and 24 hex digits became `hexId-3`, so a right job that checks the form of an id failed.

**The fix.** Strings of one width get an `IdForm`: an alphabet for each position, measured from the values. Whole runs vary from the right until all copies have room, and the rest is that of the first value.
Varying every position that differs in the sample was rejected, since it makes dates such as `2026-01-00` of a prefix.

Where the room is too small, or two forms can spell one string, the copies have plain numbers as before, and each failure says so with the cure.
A refusal was rejected: thirty keys of four digits have no room for a draft's 20,000 events, and most jobs do not look at the form.

**Limits.** Integer ids are numbered anew, and a check digit is not computed.

**Tests.** `SampleTest`.
