# WO7: four things that the office said were misleading

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** A replaced credential gave "this host has no agent". An archiver that was revoked and readmitted archived no more, and that review did not say so. A way back's review called a release one "for formats up to 0". The changelog said that `prune` refuses at any host of version 7.
- **Cause.** Any refusal of a credential was put down to `--as`. The review spoke of too few archivers only when their number changed. A way back is marked by a format of 0. `prune` refuses only where an earlier run has shown more, which is the one unsafe case.
- **Fix.** Each says what is so. The runbook also has the reason "it refuses its agents".
- **Test.** `TestReplacedCredentialIsNotCalledAMissingAgent`, `TestReadmissionSaysThatAnArchiverIsStillMissing` and `TestWayBackNamesNoFormatForTheReleaseThatItLeaves`.
- **Cost and notes.** A readmission does not make a host an archiver again by itself: hosts delete tallies on an archiver's word, so the signers name it.
