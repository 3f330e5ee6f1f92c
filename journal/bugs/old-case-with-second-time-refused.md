# Every case of 0.5.0 whose input has a second timestamp was refused

Status: fixed in 0.6.0.

**Found by** a model, testing saved cases across the upgrade. 0.5.0 shrank a failure to one event, whose field `seen` had nothing to do with it.
`replay` on 0.6.0 exited with 3, "draws other events from its seed", with the bug mended or not.

**Cause.** A case is held to all values of its events, and a second time or a second id now has values of its own.

**Fix.** `SavedEvents` lets those values differ. They only repeated the event's time or first id, so they were never the rare draw that a case
keeps. The case then goes the way of any from another version: it fails, or the trials near it run, and a pass says to replay it with its own release too.

**Test.** `SavedEventsTest`.

**Limits.** A case is still refused if another value differs, as a nullable or widened field's or a preloaded input's may. Letting it pass was weighed and
dropped: that value may be the one that shows the bug, and the trials near the case need not meet it.
