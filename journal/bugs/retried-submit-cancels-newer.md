# A submit's repeat cancelled the newer commit's gate

Status: fixed in 0.6.0.

Found by a model, testing the core.

**How it showed.** The answer to `old` was lost, `new` superseded it, and the client's repeat made a second run of `old`, which superseded `new`.

**Cause.** A repeat could not be told from a deliberate submit after a cancel.

**Fix.** The client draws an id for each submit. The state keeps it with the run that answered, until the commit expires, and a repeat changes nothing.

**Test.** `RepeatedSubmitTest`, and the find's script.

**Cost.** About 60 bytes a submit. It needs the new client and upgraded coordinators.
