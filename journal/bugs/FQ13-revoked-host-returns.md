# FQ13: a revoked host voted again with no `--readmit`

State: fixed

**Found** by a model-run test of the playbooks. `enrol.yml` fetched a key that the thief had made, and the next draft took it.

**Cause.** Any fresh enrolment brought back a host that was still in the files.

**Fix.** A host that is retired in the last manifest stays out unless `--readmit` names it, and `draft` says so. `sign` refuses a draft that does otherwise.

**Cost.** A manifest does not say why a host is retired, so one that was only taken out of the files needs `--readmit` too.

**Test.** `TestRevokedHostComesBackOnlyByNameAndTheDraftSaysSo`.
