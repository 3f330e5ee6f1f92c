# `run` refused a spec with files that the manual allows

Status: fixed in 0.6.0.

Found by a model, settling the manual's contradictions. `pipeline.files` may hold 4 MiB, and they are stored in the spec. A submitted spec could have 1 MiB, in a local run too. A file of 2 MB gave exit 3: "The spec has 2,674,866 bytes".

**Fix.** A submitted spec may have 7 MiB. By arithmetic, that alone would have let a fleet end the leader: each of its 128 blocking threads parsed a copy of the commit for its caller. So `CommitReader` reads one commit at a time, and callers share
the last four. A worker parses one at a time too, and streams a request to its runner.

**What lost.** Sending the files as a jar would spare all that, but every reader of a stored spec would have had to fetch them: cases, replays and the last passing commit.

**Test.** `LargeFilesIT`, which ends with exit 3 on the build before. By hand, on three coordinators: nine commits with 4 MiB each, and 400 requests for them from 200 threads. No node ended, 36 requests got a 503, and one worker passed all nine. That was not run without `CommitReader`.

**Cost.** Up to 56 MiB of a coordinator's heap. A runner reads the spec anew for each trial.

**Limit.** Files of the previous release that differ from the job's count too, and past 7 MiB the refusal names the limit.
