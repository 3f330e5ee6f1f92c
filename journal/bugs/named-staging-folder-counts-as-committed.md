# Files in a staging folder that the sink names counted as committed

Status: fixed.

**Found by** a model, testing the sinks. A sink was given `/data/copies/_temporary/0` to stage in. It passed without ever publishing, and its right twin was inconclusive.

**Cause.** Each named folder with a visible name was taken for the place where a reader starts, so that a volume such as `/volumes/_data/out` can be read.

**Fix.** That no longer holds below a hidden folder that has a staging name, or that lies in another folder that the sink names. A bare `/` does not count: it is mostly a separator.

**Cost.** A sink that names both `/volumes` and `/volumes/_data/out` is taken to stage in the latter.

**Test.** `FoldersTest`.
