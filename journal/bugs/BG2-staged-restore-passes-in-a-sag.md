# BG2: a restore that is an amount passed in a sag

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** All meters read 48.8 Hz. A restore that votes by another point was saved, and a gateway with no meter closed.
- **Cause.** Voters skipped the check for a sag if the restore was an amount.
- **Fix.** Each vote that puts load back, but for a reserve, is checked against all of the voter's questions that shed.
- **Cost.** A voter with a dead meter abstains on every restore.
- **Tests.** `TestVotersPassNoKindOfRestoreInASag`. The case on real hosts passes.
