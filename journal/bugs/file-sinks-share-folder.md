# Two `FileSink`s in one folder passed

Status: fixed in 0.6.0.

**Found by:** a model, testing the connectors.

**How it showed.** Two sinks with one path passed 20 of 20, though a reader of that folder sees both outputs.

**Cause.** Each sink's path was overwritten with a folder of its output's own, and never looked at.

**Fix.** `OutputFolders` refuses two outputs whose folders are equal or nested, unless a name on the way hides the inner one. An output that is unchecked or taken on trust counts too.

**Test.** `OutputPlacesIT.twoOutputsInOneFolderAreRefused_unlessTheInnerIsHidden`.

**What is left.** Paths are compared as written, so one folder under two schemes is taken for two.
