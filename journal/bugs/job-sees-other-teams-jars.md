# An isolated job could read other teams' jars

Status: fixed.

Found by a model, reading the workers' code.

**Cause.** A runner starts before its commit is known, so it was shown the whole folder of jars. A data folder inside the release was visible too, with its chunks.

**Fix.** Each runner has an empty, read-only folder in that place. The agent links a commit's jars into it from outside, once it knows the commit. They are hard links, so entries that are fetched later show through.
The worker's other data is hidden wherever it lies, and so is the folder of `cluster up`.

| Option | Why not |
|---|---|
| Mount the jars when the runner starts | An idle worker could start no JVM ahead |
| Link them into the runner's own root | A job could write to a jar that another team's commit shares, and they would count against `--scratch` |

**Cost.** The data folder's file system needs hard links. [A job can still send signals](job-can-signal-its-worker.md).

**Test.** `IsolationTest.ofTheWorkersDataItSeesOnlyTheJarsThatItWasGiven_andCannotSpoilThose`.
