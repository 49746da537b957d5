# ZS4: a contact that travelled kept its permit

State: fixed

Found by a model-run test of the gateway.

- **How it showed.** On the real programs with mock devices, a contact that travelled kept its permit.
- **Cause.** A state in travel counted only as no reading.
- **Fix.** It counts as a move, as does any event but that of a change already read.
- **Cost.** A chattering contact loses its permit.
- **Tests.** `TestWhateverHintsAtAMoveOrALockoutIsReported`. Only its case with no event fails without the fix of the polls.
