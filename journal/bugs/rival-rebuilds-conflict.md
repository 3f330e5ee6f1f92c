# Two rebuilds that arrived together got a 409

Status: fixed in 0.6.0.

Found by a model, following up a suspect.

**Cause.** Neither found the label bound, so neither was compared with the other, and the log compares only digests.

**Fix.** After a conflict in the log, the leader admits the submission once more, now against the winner's jars.

**Test.** `JarIntakeTest.rebuildsThatArriveTogetherGetOneRun`. It races 20 times, so the old code could pass it by luck; the new cannot fail it so.

**Cost.** A submit holds its thread until the log has answered.
