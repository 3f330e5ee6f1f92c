# No two keys read alike when their parts were joined

Status: fixed.

Found by a model, testing jobs of common shapes. A job keyed by `shop + "" + item`, so that shop 1's item 23 and shop 12's item 3 shared a total. It passed unless both ranges were tiny.

**Cause.** Each part had about 32 values, spread evenly over its range.

**Fix.** With [the edge](../rough-inputs.md) `glued-keys`, the four hottest keys become two pairs, one for each order of joining. `GluedKeys` moves one part's last character to the start of the other, and keeps the pair if all values are within their fields' descriptions.
They are the hottest since two cold keys would rarely share a window.

No pair collides across a separator. Joining with a sign that no key holds is common, and right.

**Cost.** Finding a composite key's index looks at up to eight replaced keys first. That was not timed.

**Test.** `RoughInputsTest`, for numbers, patterns and free strings.
