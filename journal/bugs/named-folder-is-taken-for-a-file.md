# A sink that checks its volume failed if the folder's name had a dot

Status: fixed.

**Found by** a model, testing the sinks. A right sink throws unless `/data/shop.copies` is a folder, and never makes it. Each trial failed with `crash-loop`. So it did with a relative path.

**Cause.** A spec does not describe the machine, and such a name looks like a file's.

**Fix.** The sink's code tells what its name cannot. Where it throws unless a path is there, the machine has that path, unless it lies in a folder that the sink has made or written to.
Letting each named path exist would make a sink skip the commits that it looks for, and a list of extensions would only move the guess.

**Cost.** A check that returns its answer to another method still goes by the name.

**Tests.** `OwnFilesIT`, with `checks-others`, and `FoldersTest`.
