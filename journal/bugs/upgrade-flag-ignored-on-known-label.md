# The upgrade was dropped in silence for a label that was first sent without it

Status: fixed in 0.6.0.

Found by a model, testing the clients. A renamed uid passed under `--upgrade-from-last-passed`, with no word about the upgrade.

**Cause.** A known label keeps the release that it first had, and "none, and none asked for" was taken as such.

**Fix.** That command is refused with exit 3, and asks for a new label.

**Test.** `GateIT`.

**Cost and limits.** A second CI job that adds the flag needs a label of its own.
