# LT2: a harmless revocation was refused while a handover waited

State: fixed

Found by a model-run test of the fixes, on real hosts. No release had it.

- **How it showed.** `draft` said that it would stop the voting, and rounds went on as before.
- **Cause.** The waiting electorate had no quorum under the draft, but it had none before either.
- **Fix.** Only an electorate that the draft costs its quorum counts.
- **Test.** `TestRevocationThatCostsNoElectorateItsQuorumStopsNothingWhileAHandoverWaits`
