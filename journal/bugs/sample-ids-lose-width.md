# A sample's ids lost their form in its copies

Status: fixed.

Found by a model, testing samples. `T-004100` became `T-0`, and 24 hex digits became `hexId-3`, so a right job that checks the form of an id failed.

**The fix.** Strings of one width get an `IdForm`: an alphabet for each position, measured from the values. Whole runs vary from the right until all copies have room, and the rest is that of the first value.
Varying every position that differs in the sample was rejected, since it makes dates such as `2026-01-00` of a prefix.

Where the room is too small, or two forms can spell one string, the copies have plain numbers. Integers are numbered anew, and no check digit is computed.
At first a failure only said so, and a right job that checks an account's check digit still failed every trial.

**The second fix.** `CopiedIds` weighs each failure of a trial that has made-up keys or ids. It runs the seed without faults, on no more events than the sample has.
If that fails too, it runs it once more with the sample's own keys and ids. If that does not fail, the trial is inconclusive, and names the cure.

| Option | Why not |
|---|---|
| Refuse a form with too little room | Thirty keys of four digits have no room for a draft's 20,000 events, and most jobs do not look at the form |
| Compute the check digits of IBANs, ISINs and cards | It is a list of idioms, and a firm's own ids would be the next case |
| Call each failure inconclusive if a form was lost | A lost transaction would no longer fail. It also misses check digits, whose form looks kept |
| One control of full size with the sample's own ids | A job that deduplicates then takes only the first copy, so most of its bugs would pass the control |

A form with too little room can be wrong in the later copies alone, so the first control then has the trial's full size.
A job with such ids and a rare mistake that needs no fault is then inconclusive, and not failed. The reason quotes the finding.

**Cost.** One small execution for each failing trial with a sample, and two if that fails.

**Tests.** `SampleTest`, and `SampledIdsIT`, whose job checks a check digit, a width or a range. Its job that throws on the sample's own records still fails.
