# A coordinator deleted the folder `backup` in its data folder

Status: fixed in 0.6.0.

**Found by** a model, testing the operator's tools. Backups that were kept there went at the next backup or start.

**Cause.** That name, and `harness`, were scratch space. So were `state.old` and `state.incoming`, which are likely names for an
operator's copy.

**Fix.** Scratch space is under `.scratch`, `.state.old` and `.state.incoming`.

**Test.** `RestoreTest.whatAnOperatorKeepsInTheDataFolderStays`.

**Cost.** What a crash of an earlier release left under the old names stays until somebody deletes it.
