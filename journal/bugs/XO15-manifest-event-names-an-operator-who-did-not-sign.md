# XO15: an event named an operator who did not sign

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** A manifest gave a signer's key another's name.
- **Cause.** The new names came first.
- **Fix.** The last manifest's names come first, and a new key under an old name is given as its key.
- **Cost.** None that is known.
- **Tests.** `TestSignerIsNamedAsTheLastManifestNamesIt`. The case `manifest-event-names-an-operator-who-did-not-sign` passes.
