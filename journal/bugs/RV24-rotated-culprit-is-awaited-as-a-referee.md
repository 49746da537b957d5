# RV24: a voter that was convicted under its next key was still awaited as a referee

State: fixed

Found by a model-made review. "This voter is a culprit" was written three times, and the closers' form looked only at the term's key.

**Fix.** All ask `Env.Culprit`: see [IH1](IH1-queued-manifest-gives-a-cheat-its-vote-back.md).

**Test.** The rotated cases of `TestRebootBesideACulpritStopsNoRoundWhileAHandoverWaits`.
