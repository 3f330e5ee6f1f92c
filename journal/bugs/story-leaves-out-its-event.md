# A story left out the event that was doubled

Status: fixed.

Found by a model, testing the dashboard in a browser. A dead letter was committed twice, and its story listed 25 other events.

**Cause.** The event was of the joined input. Of those, a history kept only the partners nearest to the window. The first guess, that the list was cut too early, was wrong.

**Fix.** A history also keeps each event that has a row of its own, and a story lists its finding's event before all others.

**Test.** `StoryIT`.
