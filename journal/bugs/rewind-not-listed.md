# A rewind that no trial tried was not listed

Status: fixed in 0.6.0.

Found by a model, testing the clients. A sink that loses rows after a start from an older checkpoint passed with no word of that.

**Cause.** Rewinds are opt-in, and left no gap.

**Fix.** A spec that neither includes nor pins one lists it as not checked. Rewinds still need `compare`.

**Test.** `TrialScopeTest`, in which three expectations of no gap now name this one. They fail with the fix taken out.

**Cost and limits.** None.
