# Lists, maps and bytes were always empty

Status: fixed in 0.6.0.

**Found by** a model, testing the suspected holes. Four jobs that broke on a filled array, map, `bytes` or `repeated` field each passed
16 of 16 trials.

**Cause.** The writers put the shortest value wherever no contract could speak of a field.

**Fix.** Each such field has some samples, with up to three items and every branch of a union or `oneof`. A hash of the true values
picks one, so a resend stays an exact copy. Protobuf's samples are made by its library when the spec is read, since only then is the
descriptor at hand.

**Test.** `SchemaValuesTest.listsMapsBytesAndUnionsHaveContents` and
`SchemaRowsTest.repeatedFieldsAndOneofsHaveContentsAndMessagesAreSometimesUnset`.

**Cost and limits.** At first the oracle did not know the contents, so [a swap of two lists passed](swapped-lists-pass.md).
In JSON, a field that the contract does not give must be `ignored`. A job whose results depend on the items passed only because there
were none, and now needs a codec. Stored Protobuf schemas grow by their samples.
