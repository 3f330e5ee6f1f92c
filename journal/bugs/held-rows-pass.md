# Rows that are all held for three to four minutes pass

Status: fixed.

**Found by** a model, using the release as a newcomer. The deadline took any wait under five minutes for rounded timers, unless it was the same for all rows to the millisecond.

**Fix.** Rounded timers lie on a grid, and `TimerTimes` now keeps its step. A wait of over a minute fails if an operator's timers lie on none, begin and end that far behind the rows, and no checkpoint found a recent row written.

**Dropped.** Failing every wait that is not on a grid would fail a batch that leaves some time after its first row. Its last rows hardly wait, which the third condition sees.

**Under `compare`, no fix is possible.** The same report had a hold of 20 minutes there. That jar is a right job for a delayed tape, and the spec says nothing that tells the two apart. A pass now says that it has not checked how soon rows come.

**Cost.** One map update for each row.

**Test.** `AnyShapeIT.anUnevenHoldOfEveryRowFails_unlessItIsStated`.
