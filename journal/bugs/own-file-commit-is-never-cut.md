# No kill fell inside the commit of a job's own file sink

Status: fixed.

**Found by** a model, testing the sinks. The sink appended a batch to a visible file, and then wrote a marker. A kill between the two repeats the batch. It passed 200 trials.

**Cause.** The disk's calls were not remote calls, which is where faults fall.

**Fix.** Opening, moving and deleting a file are such calls. What a killed task writes as its stack unwinds reaches no file.

**A wrong guess.** With every step a call, the sink still passed 40 trials: a fault strikes the first call that it can, which is before the append. So each step is a call with a chance of one half.

**Cost.** The traces of such sinks change.

**Test.** `OwnFilesIT`, with `marks` and `renames`.
