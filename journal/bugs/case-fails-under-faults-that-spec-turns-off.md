# A mended case failed under faults that its spec turns off

Status: fixed.

Found by a model, testing the fixes to the gate. A spec had `faults.search: none`. Its bug was mended and `run` passed, but the case failed, by a restart that neither had.

**Cause.** [The trials near a passing case](case-passes-with-its-bug.md) always had the search. The case's own spec cannot tell whether they should, since shrinking pins the faults and turns the search off.

**Fix.** A case notes the search of the spec that it was shrunk from, and hands it on if it is shrunk again. With none, the trials near it get other events and no other faults. A case of an earlier release has no such note, and is searched as 0.7.0 searched it.

**Test.** `CaseFileTest.aCaseThatPassesGivesWayToANearbyTrialWithItsFinding`, and `MendedCaseIT`.
