# A jar that had lost its folders got the earlier build's pass

Status: fixed.

Found by a model, testing the gate. A job listed a folder of its class path. A change of the build dropped the jar's entries for folders, every total was wrong, and the cluster ran no trial.

**Cause.** The digest and the comparison of rebuilds left those entries out, though a job can see them.

**Fix.** Their names are content. Commits of a harness before 0.8 keep the old digest. With the new one, CI that is upgraded last would have lost every saved failure when the coordinators were upgraded.

**Cost.** A packer that writes other folder entries needs a new label. The command of an older release keeps the bug.

**Test.** `JarIntakeTest`.
