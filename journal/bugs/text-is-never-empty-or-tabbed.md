# No generated text was empty or had a separator

Status: fixed.

Found by a model, testing jobs of common shapes. One job turned an empty note into null, and another left tabs unescaped in JSON. Both passed with values "proved".

**Cause.** A numbered string could only end in a quote, a backslash or two letters beyond ASCII.

**Fix.** With [the edge](../rough-inputs.md) `odd-texts`, `OddTexts` replaces four of a free field's strings: by an empty one, one with a tab and a line break, one with a leading space and punctuation, and one with an emoji.
Keys and stated patterns are left alone. Beside a template or a codec only the emoji is drawn, since nobody knows what those take for a separator or for null.

**Cost.** A job that throws on an empty text now fails. If production has none, give the field a pattern.

**Test.** `RoughInputsTest`.
