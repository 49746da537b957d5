# EO2: withdrawing one manifest made a key forget a later one that was published

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** A key had signed a manifest 2 that was given up, and the published 3. In an office from a backup it withdrew that 2, and then signed a second 3 with no word.
- **Cause.** `sign` took all later manifests to follow the withdrawn one. It also signed again whatever a stale record listed, with no look at its rivals.
- **Fix.** A key forgets only the manifests that `--withdrawn` names, and the refusal lists them all.
- **Cost.** Leaving a long branch takes the hash of each of its manifests, which the refusal prints.
- **Tests.** `TestWithdrawingOneManifestForgetsNoLaterOne` and `TestWithdrawnManifestThatAnOldOfficeListsIsNotSignedAgain`.
