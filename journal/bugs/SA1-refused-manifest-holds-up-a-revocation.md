# SA1: a manifest that `publish` refused held up a later revocation, and nothing named the way out

State: partly fixed

Known issue (Changing the network): A signed manifest that `publish` refuses can hold up a later revocation that was drafted without asking a host, until both are withdrawn and the revocation is signed again.

Found by a model-run test of the fixes to manifests, on real hosts. The check of [FH1](FH1-moved-authority-leaves-its-history.md) caused it: version 3 published both, and lost the tallies.

**Cause.** Manifests go in order. The manual said that a revocation is never refused, and the refusal said only to wait.

**What is mended.** Only the advice. No rule can take the second manifest without the first, whose retirements lose tallies. But no host has the first, so it can be withdrawn. The refusal and the manual now say to do that, and to draft the revocation alone.

**Test.** `startWithALoneHolder` in `e2e/by_hand_test.go` wants that advice. The first script shuts the host out once it follows it, and still fails as it was written.

**What that left.** The revocation as it was signed cannot be published, and the stolen host stays until it has been signed again. That would take a revocation that stands outside the chain of manifests, which was not built.


**Cost.** The operator signs the revocation a second time.

**Second fix.** A retirement is judged before it is signed, and never again, so it holds up nothing. See [one-door](../one-door.md).
`publish` can still refuse a rotation, a readmission, a move or a forced handover, and the way past those is to withdraw them. `TestSignedRetirementIsNeverRefusedAndHoldsUpNoRevocation` replaces the expected failure, whose manifest can no longer be signed.

**Third fix.** `draft` refuses a revocation behind a manifest that the host which it asks lacks. So the operator hears of it before anybody signs.
With no host named it checks nothing. At first it then wanted `--offline` after each rotation, readmission, move or switch. That refused sound revocations by version 5's runbook, in an emergency, so it was undone. `TestRevocationIsNotDraftedBehindAManifestThatPublishMayRefuse`.

**Not built.** `draft --revoke` could withdraw refused manifests by itself. But it cannot learn that no host has one, since the stolen host and any that is off give no answer, and a wrong guess forks the chain. `TestRevocationIsPublishedAfterAManifestThatWasRefused` is the expected failure.
