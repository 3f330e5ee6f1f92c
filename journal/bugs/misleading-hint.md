# `explain` sent people to look at subtasks

Status: fixed in 0.6.0.

**Found by** a model, reading the output of `explain`. It did so for an assigner that returns seconds.

**Cause.** A case that passes with one subtask may do so for many reasons.

**Fix.** The fact stays, and the advice is gone.

**Test.** `UnshownCausesTest.aFactComesWithNoAdvice`.

**Cost.** None.
