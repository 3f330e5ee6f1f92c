# Three spellings in a spec were read as something else

Status: fixed in 0.6.0.

Found by a model, testing the clients. `filter: ! cancelled` lost its sign, `int 1..1.000` meant `1..1`, and `[BUY, SELL or null]` had a symbol "SELL or null".

**Cause.** YAML takes a leading `!` for a tag, which the reader dropped. Ranges, defaults and milliseconds lacked the check for thousands. Every item of a list was a symbol.

**Fix.** Any tag but YAML's standard ones is refused with its line. The composed nodes no longer show a lone `!`, so the reader looks at the parser's events. Whole numbers share one check. `or null` in a list makes the field nullable, and `by logic` there is refused.

**Test.** `PlainMeaningTest`.

**Cost and limits.** A spec with a `!` in it is parsed twice. `1.000 s` is still one second.
