# A field that no recorded record had barred no pass under compare

Status: fixed.

Found by a model, testing recorded inputs and chains. The records had `qty`, and the script copied `quantity`, as null. In a recording of at most 100 records, that passed under any contract.

**Cause.** A recording owed only the fields that its contract names, and `compare` names none. Short ones were taken for incidents, which owed nothing.

**Fix.** A recording of any size owes each field that may be used, as a chain does. Only a case owes none.
A script shows which columns it uses, so one that it merely declares bars nothing, in a chain either.

**Cost.** If a used field is rare, and left out when it is null, some line must have it, be it as null.

**Test.** `LinkTest.aFieldThatNoRowHasKeepsARunFromPassingIfItMayBeUsed`, and `UsedFieldsTest`.
