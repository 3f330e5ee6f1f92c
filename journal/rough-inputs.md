# Rougher inputs, which leave saved cases alone

**The problem.** Four wrong jobs passed because the input kept promises that no spec had made: [ids rose](bugs/ids-always-rise.md), [texts were never empty](bugs/text-is-never-empty-or-tabbed.md),
[keys never read alike](bugs/glued-key-passes.md), and [a damaged record was never sound JSON](bugs/bad-time-in-sound-json-passes.md). But a saved case names its events by their places, and is refused if its seed draws others.

| Option | Why not |
|---|---|
| Change the draws | Every case with a text or a composite key would be refused |
| A new alphabet or kind of draw in the stored fields | It changes a stored format, and every seed would have it |
| Ask the case for its harness version | The workload would no longer follow from the spec and the seed |
| **An edge case for each** | Chosen |

A stored spec lists each edge with its share, and one that it lacks has none. Each new edge has dice of its own. So an old case keeps its events, and a team whose production is tamer says so in one line, such as `edges: {unordered-ids: never}`.

The share is 70%, so that three trials miss one of them 3 times in 100, and some seeds still have the tame input in which other bugs show.

**A wrong guess.** We took every `string` for free text. A test's model then threw on `kind.substring(0, 2)`. A field that the contract tests for certain texts is now taken for a code, and is never empty.
