# Two tasks on one machine can see its clock go back by a millisecond

Status: open.

Found by a model, testing the fixes to trials. An id generator that both share throws "Clock moved backwards" in one of 12 seeds. [Letting clocks tick](bug-clock-never-ticks-within-a-call.md) caused it.

**Cause.** A tick moves only the running task's clock.

**Why it is open.** No fix has been tried yet. Ticks should belong to a machine. They were not undone, since wrong jobs passed without them.

**Test.** `checks/open-bugs/run trial/tick-turns-a-machines-clock-back` shows it on the packaged product.
