# A sink that checks its volume fails if the folder's name has a dot

Status: open.

**Found by** a model, testing the sinks. A right sink throws unless `/data/shop.copies` is a folder, and never makes it. Each trial fails with `crash-loop`. So it does with a relative path.

**Why it is open.** A spec does not describe the machine, and such a name looks like a file's. If each existed, a sink would skip the commits that it looks for. Give the trial an absolute path with no dot.

**Test.** `FoldersTest`, expected to fail.
