# GT7: an oversized docket crashed a junction, or shut a true bundle out

State: fixed

Found by a model-run reading of [dockets](../dockets.md), and shown in the simulator. It was in no release.

- **How it showed.** One host sent a docket of 48 large bundles in parts. For a caller on a chain, the next junction panicked. Towards another junction it sealed a parcel that was too large to be read, and took its bodies for sent. A true bundle among them was then left out of its honest docket, and never came.
- **Cause.** Only a docket's signer kept to `MaxListedBytes`.
- **Fix.** A junction takes no larger one.
- **Tests.** `TestDocketThatListsMoreThanAParcelHoldsHarmsNoJunction`, `TestBodyInADocketThatIsTooLargeStillArrivesUnderItsOwn`.
