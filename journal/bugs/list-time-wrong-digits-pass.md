# A time in a copied list that its microseconds had moved by 321 ms passed

Status: fixed in 0.6.0.

**Found by** a model, testing [the check of times in lists](microseconds-in-lists-pass.md). A job wrote `millis * 1000 + nanos` for each item and passed.

**Cause.** As [for a single time](fine-time-wrong-digits-pass.md): a value that was no sample's was taken for a default, or for a model's own.

**Fix.** A time that lies between the samples' is `wrong-total`. Under a model the seed is first executed once more without the digits, and the place is
let pass if it holds other times than the samples' there too.

**Test.** The mistake `move` in `CopiedFieldsIT`, under a query and under a model.

**Cost and limits.** A model that computes the times in such a list may cost a third execution. The samples span five minutes, and a mistake that moves every time out of them still passes.
