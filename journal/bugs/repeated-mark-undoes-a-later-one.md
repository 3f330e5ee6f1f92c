# A repeated mark undid a later deployment

Status: fixed.

Found by a model, checking a record of clients' requests. `c1` and then `c2` were marked. Once `c1` had run at another size, a repeat of the first request made it the deployed commit again.

**Cause.** The request's id was kept with the commit that the label stood for just then.

**Fix.** It is looked for under every size of the label, and every commit that has held one. A table of ids for each pipeline was dropped: it would need an expiry of its own, and would miss the ids that 0.7.0 saved. It costs a few reads.

**Test.** `GateHistoriesTest`, in which three of six histories met it.
