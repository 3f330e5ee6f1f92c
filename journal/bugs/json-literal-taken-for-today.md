# A name in JSON is taken for the machine's time

Status: fixed.

**Found by** a model, testing the fixes to the sinks. No release had it. The literal `'{"today": 1}'` made a right job inconclusive.

**Cause.** [The rule for a quoted now](quoted-now-reads-machines-clock.md) skipped all punctuation.

**Fix.** A word before a quote and a colon is no time.

**Test.** `RelativeTimesTest`.
