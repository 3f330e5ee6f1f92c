# A worker with no --heap gave a commit of 0.4.0 only 512 MiB

Status: fixed in 0.6.0.

Found by a model, testing this release's workers. Its lack of memory was saved on a machine of 94 GiB.

**Cause.** The kept release got only the options that were typed, and 0.4.0 has a fixed default.

**Fix.** It is given the most that this release would give a trial, and starts at 512 MiB as before. `replay`, `explain` and `shrink` pass the same.

**Test.** `OlderHeapsTest`. It checks only the arguments, and was seen to fail with the fix taken out. The finder's script, with a real 0.4.0, passes. The three commands were not run.

**Cost.** 0.4.0 cannot make its runners take turns, so several large trials at once may fill the machine. A runner that the system kills saves nothing.
