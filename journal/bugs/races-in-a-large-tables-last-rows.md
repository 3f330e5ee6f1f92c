# A race in the last rows of a very large table passes

Status: fixed.

Found by a model, [bounding the census](census-stalls-large-static-table.md). Under one static field, only the nearest 50,000 objects of each class are read. Tasks that change only further ones, or what only those hold, race unseen.

**Cause.** A reading takes several times the memory of its object. Reading all was tried, and stalled right jobs. One checksum for each row might fit, and has not been tried.

**Fix.** With [one rule for static fields](../one-rule-for-statics.md), nothing is sampled. A table whose rows can change is named, wherever the row stands.

**Test.** `StaticsTest`, the case `LastRow`.
