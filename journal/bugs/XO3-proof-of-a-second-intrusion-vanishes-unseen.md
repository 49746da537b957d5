# XO3: one proof stood in for another

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** `verify` passed an archive without the second proof.
- **Cause.** Any proof against the host would do.
- **Fix.** An index names a host once for each key, so the keys are counted. The signed format stays.
- **Cost.** None that is known.
- **Tests.** `TestOneProofNeitherCountsTwiceNorStandsInForAnother`. The case `proof-of-a-second-intrusion-vanishes-unseen` passes.
