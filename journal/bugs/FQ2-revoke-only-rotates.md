# FQ2: `--revoke` only rotated a host whose next key was enrolled

State: fixed

**Found** by a model-run test of the operator's tools. The stolen host kept its links and its vote.

**Cause.** `draft` revoked the present key, and then took the waiting enrolment as a fresh one.

**Fix.** `--revoke` drops the host, whatever is enrolled (`enrol/keys.go`). The thief has the next key too, so the retired entry names that one, and no later manifest can.

**Test.** `TestRevocationEndsTheNextKeyToo`.

**Cost.** None that is known.
