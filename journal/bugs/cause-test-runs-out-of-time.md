# A test of a cause ran out of time on a busy machine

Status: fixed in 0.10.0.

**Found by** a model, running CI on a machine with a load of over 100.

**How it showed.** `UnalignedCauseIT` got the cause `unknown` after 509 s. With a tenth of that load it passed, in 290 s.

**Cause.** The test gave the explanation ten minutes, of which shrinking gets eight. A case that is not minimal by then gets no cause.

**Fix.** The test gives it a day, so its result no longer depends on the machine. Its case needs faults and marks no operator, so no search runs to the end of that time. The product is unchanged.
`Examples.firstCause` and `PlantedCauses` still give ten minutes, since their search for a line does use up its share.

**Test.** The same one.
