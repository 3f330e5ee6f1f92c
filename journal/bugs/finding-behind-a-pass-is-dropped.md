# A finding that comes after its seed's pass is dropped

Status: fixed.

Found by a model, checking a record of clients. A worker was cut off while it ran a seed, and another's pass was saved. The first then reported a finding while the run went on. It got `unconfirmed`, nobody was asked to witness it, and the run passed.

**Cause.** The leader withheld every finding, but sought a witness only for a seed that a run still needed.

**Fix.** Such a finding opens [a contest](election-forgets-withheld-finding.md) too, and no run of that seed completes while one is open. The seed goes out again as a recheck does. A confirmed finding is saved beside the pass, which fails the run with an alarm.

**Cost.** A finding that comes when no run of its seed goes on is still dropped, as the manual says.

**Test.** `ContestsTest.aFindingThatComesAfterItsSeedsPassGetsItsWitness`.
