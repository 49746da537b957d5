# XD4: a takeover closed feeders outside the order's groups

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A dispatcher that is held to group A restores. Its plan keeps B off. Its host stops.
- **How it showed.** The other host closes group B.
- **Cause.** A standby planned with its own grant, since an order did not say under whose rights it was given.
- **Fix.** An order names its dispatcher. Desks and voters take the narrower of that one's groups and the leader's.
- **Tests.** `TestRestoreOfOneGroupSaysWhatStaysOffAndNoTakeoverClosesThat`.
