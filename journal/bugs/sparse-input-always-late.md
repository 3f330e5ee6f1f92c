# A trial made its own sparse input late

Status: fixed.

Found by a model, testing SQL scripts. A right script added up two topics, with an idle time-out of 10 s. Under its draft every trial was inconclusive: "events may have been late".

**Cause.** A second input got 2.5% of the events, one each 14.4 s. It went idle between any two, and each record waited for the next before it was sent.

**Fix.** Under `compare`, an input whose share nobody stated gets as many events as keep it awake, up to an equal share. If that is too few, a span that nobody stated is cut, to ten minutes at least.

We dropped sending each record at its own time. Twins and crossed pairs take their neighbour's time, so they would still be late, and so would any record that a pause holds up behind an idle source.

**Cost.** The first input has fewer events. With a stated share or span that starves an input, the run is still inconclusive.

**Test.** `RoughInputsTest`.
