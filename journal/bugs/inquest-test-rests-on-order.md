# A test of an inquest's alarm rested on the order of trials

Status: fixed.

Found by the whole suite. `RunawayIT` expected one of two failed seeds to have no recheck, and both had one.

**Cause.** By reading: a run rechecks its first failure and a sample, and timing decides whether those are one seed. With three seeds the test had failed too. Its job leaked only its process id, so an inquest in the seed's own runner could agree.

**Fix.** The job's leak differs in every execution, and the test has three seeds again. All must raise an alarm, and at most two be rechecked.
