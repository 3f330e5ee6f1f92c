# A draft hid a roll-up that counts twice

Status: fixed.

**Found by** a model, trying wrong jobs against their drafts. The job rolled up sessions that late events extend. `init` found [that duplicate](roll-up-without-fields-counts-twice.md), said nothing, and drafted `rows: any` on both windows, which switched the rule off.

**Cause.** Any finding but a wrong value counted as a sign that a firing has no record or several, and let off every window.

**Fix.** A firing with no record or several lets off its own window alone. A roll-up's duplicate or a crash lets off none. Any other finding still lets off all, under a mark that needs an edit. `init` now prints the finding for which it did so.

**A wrong guess.** Counting only those firings failed a right job that sends some totals to a side output: that shows as a record lost on its way.

**Cost.** One more trial for each window that is let off, but the last.

**Test.** `DraftHidesNothingIT`.
