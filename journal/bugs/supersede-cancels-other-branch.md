# `--supersede` cancelled another branch's gate

Status: fixed in 0.6.0.

Found twice: by a model testing the core, and by one testing the clients.

**How it showed.** `main` and `feature` sent one revision. The next push to `feature` cancelled main's gate, and main's older run went on.

**Cause.** The two shared a run, which kept only the first name. A submit that found a run superseded nothing.

**Fix.** In the new command `submit-2`, an unfinished run answers only the same name, and every new submit supersedes. The runs still share their trials.

**Test.** `RepeatedSubmitTest`, which also shows the old command sharing the run, and both finds' scripts.

**Cost.** A second row for such a run. Until all members are upgraded, the old rule holds.
