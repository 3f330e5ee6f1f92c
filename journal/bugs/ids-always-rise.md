# Generated ids always rose

Status: fixed.

Found by a model, testing jobs of common shapes. A deduplication kept only each card's highest id, and so dropped a payment that was overtaken. It passed with loss "proved".

**Cause.** An id was the record's place in its input. Under a query a key stays in one partition, so no job saw a lower id after a higher one.

**Fix.** With [the edge](../rough-inputs.md) `unordered-ids`, `Serials` permutes the same numbers. Swapping neighbours would have been simpler, but with many keys two neighbours rarely share one.
The first version repeated ids, since the draw by columns still counted up from a run's first. The test caught that.

**Cost.** A query that orders by id to mean the order of arrival needs `unordered-ids: never`.

**Test.** `RoughInputsTest`.
