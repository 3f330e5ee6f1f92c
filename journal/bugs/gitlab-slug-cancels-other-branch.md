# The GitLab example let one branch cancel another's gate

Status: fixed in 0.6.0.

Found by a model, writing a test that runs the examples' commands. A new commit on `fix/a` cancelled the run of `fix-a`, which exited with 2.

**Cause.** The example gave `--supersede` the branch's slug, and both have the slug `fix-a`.

**Fix.** It gives the branch's name. The GitHub example now keeps the secret in the job's own temporary folder, and not in `/tmp`.

**Test.** `CiExamplesIT`, which fails on the old file. It plays both services by their variables; neither was run.

**Cost and limits.** A copy of the old example needs the same change.
