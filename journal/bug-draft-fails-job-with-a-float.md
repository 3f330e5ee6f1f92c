# A job with a float failed its own draft

Status: fixed.

**Found by** a model, trying right jobs. A late row had 872.5103 for 872.510294612681. 0.7.0 compared no copies there.

**Cause.** A spec has no type for a float, and copied columns are now compared though nobody has listed them. `init` also took that failure for a sign that the window needs `rows: any`.

**Fix.** Such a column may be the double rounded to a float. A listed one still needs a `tolerance`. `init` no longer weakens a window for a wrong value.

**Not changed.** The same report had a job that masks a field. It still fails its draft, which says that the field is copied: nothing tells it from a job that spoils the field. The finding now names the cure.

**Test.** `CopiedColumnsTest.aCopiedDoubleMayHavePassedThroughAFloat`.
