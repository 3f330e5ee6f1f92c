# A model that outlived a restart no longer knew its own constant

Status: fixed in 0.10.0. No release had it.

**Found by** a model, testing [the cheaper calls into models](../calls-into-models.md).

**How it showed.** A stage's model marked keys with a `static final BigDecimal`, and tested for it with `==`. Its right job failed 5 of 12 trials.

**Cause.** `SelfContained` took a new `BigDecimal`, `Duration` or computed text to be as good as the old, and so let the model's instance outlive a restart. The restart made the constant again, and the instance still held the old object.

**Fix.** Only primitives and literals may be in static fields. A model with any other constant is given its calls again after a restart, as on 0.9.0.

**Test.** `SelfContainedTest.whatARestartResetsIsFoundWhereverItIs`, for `WithAMarker` and `WithAComputedText`.
