# With a worker away, a looping run in a busy cluster got no trial

Status: fixed in 0.6.0.

Found by a model, testing the cluster's core. The oldest and smallest run stood still, with no reason shown, while another had both workers.

**Cause.** A looping run's few cores were kept from each worker that had doubted its newest seed, so that another would be the witness. Once all had, and the seed stayed open, nobody was left.

**Fix.** A worker is passed over only while another has yet to try that seed.

**Test.** `UnderLoadTest.aRunWhoseLoopsNobodyCanConfirmEndsInABusyClusterToo`.
