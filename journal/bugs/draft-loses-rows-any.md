# A draft lost `rows: any` for a window that needs it only when it is busy

Status: fixed.

Found by a model, testing right jobs. The job wrote each minute's payments in pages of 25, and failed its own draft with `duplicate`.

**Cause.** `init` takes that line out if a trial passes without it. That trial had a fifth of the draft's events, so no minute had two pages.

**Fix.** It has the draft's own size. A need that only a rare seed shows is still missed, and the finding then names the cure.

**Cost.** One of `init`'s trials has 20,000 events, where it had 4,000.

**Test.** None of its own. The job that showed it was run again, and passes its draft.
