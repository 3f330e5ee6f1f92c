# A label that was only refused stayed bound

Status: fixed.

Found by a model, checking a record of clients' requests. Its mended spec got a conflict, because another label of the broken content had been cancelled before the workers refused it.

**Cause.** The rule asked whether all runs of the shared commit were refused.

**Fix.** From cluster version 0.8, it asks that of the label's own runs. It costs nothing.

**Test.** `SharingTest`.
