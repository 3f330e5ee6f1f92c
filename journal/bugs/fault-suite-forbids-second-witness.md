# The fault suite forbade a failure to wait for its witness

Status: fixed.

**Found by** a model, running the fault suite, scaled down to four minutes and one real worker. It reported "a conclusive result needs no confirmation" six times, each for the planted bug.

**Cause.** The checker was wrong. A real worker's failure [waits for a second witness](sick-machine-is-believed-alone.md). The simulation's rule had been changed for that, and the suite's had not. Stub workers' findings do not wait, so only a run in which a real trial fails shows it.

**Fix.** A conclusive result may be unconfirmed only if it is an exception, or a provisional finding of that seed had been sent by then.
The first rule let any failure wait. A model that had not written it found that too loose. It also noted that a second worker's equal result may still stay unconfirmed, which only the simulation checks.

**Test.** `CheckerTest` still catches a withheld pass. The recorded history was checked again, and not played anew.
