# NO8: `verify` called true files forged when the trusted manifest was a lone difference

State: fixed

Found by a model-run test of the operator's tools. A large network keeps most manifests as differences, and one of those was copied alone to a safe place.

**Cause.** Its base was only an excerpt in the file. That error was sorted as "does not verify".

**Fix.** It is "cannot judge", with the advice to give the manifest from within a whole folder.

**Test.** `TestATrustedDifferenceWithoutItsBaseJudgesNothing`. It cost nothing.
