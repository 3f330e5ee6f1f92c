# A harmless change to a decoder made the guard reopen windows, and failed the upgrade

Status: fixed.

**Found by** a model, testing the fixes to the guard. A commit added a list field to a hand-written decoder, or a check for null, and 9 of 16 trials failed with `window-reopened`.

**Cause.** [The digest of decoders](guard-misses-shift-outside-the-assigner.md) counted any library call whose result is dropped.

**Fix.** It leaves out checks of arguments, and the filling of a collection that no time is read from, under any name, [unless a library might read it](shift-through-a-filled-map-unseen.md). Both commits pass 16 of 16 trials.

**Cost.** Other such calls still count, since a library may change what it is given. `tidemark.guard.unchanged-times` vouches for such a release.

**Test.** `DecodersTest` has three such commits, and two whose list does move the time.
