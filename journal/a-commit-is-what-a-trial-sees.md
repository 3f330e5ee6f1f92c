# A commit is what a trial sees

**Problem.** A failed build could turn green. `reference` with `bug=resend-on-lost-reply` failed 2 of 20 trials at 20,000 events, and passed under a new label with `--set workload.events=10000`.
A rebuild whose failing trial had read a stamp passed under a new label. Two rebuilds that came at once shared no failure. `deployed --commit app` could mark `app@1.0` for `app@1.1`.
All came from two early choices. Jars with different bytes counted as one commit, though a trial could read the difference. And a size was packed into a label's text.
So the leader searched class files for the names of stamps, and the state machine walked a graph of rebuilds, and guessed at sizes by the lengths of jars.

**Decision.** Three rules, none of which guesses.

| Rule | Where |
|---|---|
| The client takes stamps out before it hashes a jar, and trials see those bytes | `BuildStamps` |
| A label has a size only if a submitter gave it one | `Label`, `Revisions` |
| A failure counts for every commit in its build's row. The build's spec is the one at a fixed size | `Builds`, `SpecFile.atOneSize` |

## Taking stamps out

| Option | Why not, or why |
|---|---|
| Write a stripped copy of each jar when a spec is loaded | It copies tens of megabytes for every command, and class folders need a second way |
| **One function, applied as the jar is cut into chunks and again as a trial reads a resource** | Chosen. A second application changes nothing, so a local run, a replay and a worker see the same. A test draws 80,000 texts for that |
| Delete a file of stamps | A job would be told that it is absent, and take a path that production does not. A fixed placeholder stays, and reading it is refused like a thread or a socket |
| Remove every file with one of the four names | Libraries and jobs read a `version.properties` that holds only a version. A file goes only if it also has a stamp's key |
| Refuse whoever opens the manifest | Every Maven jar has `Created-By`, and many jobs read their version there. So only a look that a removed line could change is refused; see [the bug](bugs/manifest-get-is-not-refused.md) |
| Remove all comments of `.properties`, which 0.8.0 ignored | A job can read them. Only Java's date and the head of `pom.properties` go |

The patterns are a list of idioms, but no answer rests on them. A stamp that they miss makes a rebuild another build, as a changed class would.
Among 994 jars of the examples and of this project's dependencies, they remove two files, one of Jetty's and one of Fastjson's. Cutting a jar of 27 MB in a new JVM took a median of 445 ms without them and 440 ms with them, in five runs each on a busy machine.

My first version also hid stamps from `init`. A job that logs its `git.properties` could then never be drafted, since the line that cures it belongs in the draft. Reading a graph now sees everything.

Two earlier reproducers have a job that reads a stamp, and were ported by the `keep` line. The fault test `one-bad-machine` took another `git.commit.id` for other content. That is now a stamp, so it changes a file of rules instead.

## The build's spec

Blanking `events` and `keys` in the resolved spec is not enough: the share of corrupt records, the span, the partitions' weights and the range of a text key all follow from them.
0.8.0 read the spec again without what `--size` had set, which missed `--set` and an edit of the file. Now it is read again at 2,000,000 events and 50,000 keys, in every job of a chain.
A key's column may have no room for so many, so fewer are tried in a fixed order. Which number is taken does not depend on the spec's own.

The digest of the previous release leaves out the deployed spec's terms, because they hold the size at which that ran.

## One row, without the failures in it

The plan was to write a failure into its build's row. But a failure can arrive long after its run has ended, and an alarm can be lifted when a machine is distrusted. A copy would need a hook at each.
So the row lists the build's commits, and their runs stay the only record. A status reads those runs, as it did.

## The order of submits

Planning the test of any order showed one more dependence: the default seeds were a hash of the first label. With two labels of one content, the answer depended on which came first.
They are now a hash of the content, the same that a run with no label has. A label with no size also never undoes a size that was stated, and a size has no `@`, so the last submit wins nothing.
With 0.8.0's seeds put back, the test fails for all six of its seeds. So it does with 0.8.0's guesses at sizes.

## What stays for 0.8.0

I had meant to delete the guesses and the walk. They cannot go: they decided which runs were cancelled, which label was marked and what expired, so a log of 0.8.0 needs them, and so does a replica beside one of 0.8.0.
They now stand in two files that nothing new uses, `GuessedRevisions` and `Rebuilds`. The search of class files, the client's check of rebuilds and the three readings of `/pipelines` are gone.

A migration that flattened the graph was the other way. It would have been more code than the reading that it replaced, which a cluster in mid-upgrade needs anyway. A build's digest covers its harness, so old links never reach a new commit.
The raise to 0.9 does one thing: it gives the labels that a mark kept by a guess their place in the order of expiry again.

`EarlierLogTest` applies 800 drawn commands that 0.8.0 wrote, and compares the reply, the keys, the outcomes and the marks after each.
`rolling-upgrade` from 0.8.0 ran with these rules, before findings were confirmed anew. It was stopped by hand after 38 minutes on an overloaded machine, once all three coordinators had been upgraded, killed and restarted.
Every rule had held until then, over 363 repeated submissions and 32 gated commits. Its last steps, with the replays and the restores, did not run.

**Cost.** A label of 0.7.0 such as `c1@pr` is a whole name again. So `/pipelines` shows the newest such label and not the worst of its sizes, as 0.7.0 did. Its runs keep their outcomes.

## Room for what comes next

Neither of these needs a migration. Rows are JSON, a field that is null is not written, and the leader writes a new field only from the cluster version that has it.

- **Reusing verdicts across commits whose trials read the same.** The new commit keeps its own id, jars and label. What its runners read goes under its number, in a table of its own. Its run is an echo, whose `echoOf` is a run's number and so may name another commit's; `Plan` already has `commitNumber` apart from `commit`.
  A commit has a set of builds, so `Builds.join` can add it to the donor's build, or to one that is named by what was read. Failures then count, and the donor is kept, by the rules above.
- **A branch, an author and a link** belong to a run and not to a commit, so they are fields of `RunOptions`, which `Plan` stores whole. No digest covers them, and `SubmitRule.answers` must not compare them.
