# A job's own file sink wrote into folders that did not exist

Status: fixed.

**Found by** a model, testing the sinks. A sink that never made `base/checkpoint=N/` passed. A right one that checked its volume failed with `crash-loop`.

**Cause.** A write made its own folder, and no folder existed before that.

**Fix.** A folder exists if the sink has made it, or names it or one inside it in its code or fields. A write to any other fails, but for the first four that lie in none that the sink made:
a path may come from settings that we cannot see. Taking every unknown path for a folder would make a sink skip the commits that it looks for.

**Cost.** A sink that makes no folder, and needs at most four, is trusted to have them.

**Test.** `FoldersTest`, and `OwnFilesIT` with `needs-folder` and `checks-volume`.
