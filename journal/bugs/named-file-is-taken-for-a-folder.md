# A file with no extension existed before the sink made it, and could not be appended to

Status: fixed.

**Found by** a model, testing the sinks. A right sink made `/data/copies` unless it existed, and then appended. Each trial failed with `crash-loop`.

**Cause.** A named path with no dot is taken for a folder that exists. So the sink did not make its file, and the append found none.

**Fix.** The disk keeps to its answer: once it has said that such a path exists, the sink may append to it as to an empty file. Saying no would fail each sink that checks its volume with `exists`.
A sink that appends without making or asking still fails.

**Cost.** The code that makes that file does not run. [The opposite guess is still wrong](named-folder-is-taken-for-a-file.md).

**Test.** `FoldersTest`.
