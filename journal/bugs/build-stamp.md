# A job that read a build stamp got another build's pass

Status: fixed in 0.6.0.

Found by a model, following up a suspicion. The job chose its profile by `git.branch`, and two builds of one revision were one commit.

**Cause.** Stamps were left out of the comparison whether or not the job read them.

**First fix.** If stamps differ, the coordinator looks through the jars for the file's name, the dotted key or the manifest's attribute, and refuses the second build if it finds one.
That missed a job that computes the names, and code under `org/apache`.

**Fix.** A job can reach its jars only as resources, through one method. A trial that opens an entry with stamps now says so in its coverage. A trial that opened none is the same trial on
any rebuild. Once the run has ended, `tidemark run` compares the opened entries of its own jars with the tested ones, and exits with 3 if their stamps differ. It has to be the client, and at the end:
a rebuild may be sent before any trial has run, and the cluster keeps no record of it. The search stays, as it answers at once and serves every client.

**Test.** `JarIntakeTest` for the search. `BuildStampIT` computes both names, and sends the rebuild before the first trial, detached, and after the end. Each fails without its fix. The script that found the bug took any exit 3 for
its own failure, so it was rerun as a copy that accepts only a refusal which names the stamp.

**Cost and limits.** A job that only logs its build time needs a new label for a rebuild. `status --wait` has no jars to compare, so `run --detach` of a rebuild with other stamps waits for the
run's end before it prints the id. A client of the HTTP API must look at the cells itself.
