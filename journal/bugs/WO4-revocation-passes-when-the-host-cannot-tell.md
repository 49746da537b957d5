# WO4: a revocation passed when the host that was asked could not tell

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** One of two relays was dead. The other was revoked with `--proofs-from` at a host that had just restarted. `draft` exited with 0, and voting stopped.
- **Cause.** With no answer, the guard fell back to a sound mesh. It did the like if it could not learn which handovers wait.
- **Fix.** `draft` asks again for up to 15 s, and then refuses.
- **Test.** `TestRevocationWaitsUntilARestartedHostKnowsWhatIsDown` and `TestRevocationIsNotDraftedBehindAManifestThatPublishMayRefuse`.
- **Cost and notes.** A revocation can come 15 s later. `--offline` and `--even-if-voting-stops` wait for nothing.
