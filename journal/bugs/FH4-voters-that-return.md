# FH4: voters that return never learn what was saved meanwhile

State: fixed

Found by a model-run test of rounds. A host copied once in each incarnation.

The cause and the fix are those of [FH1](FH1-moved-authority-leaves-its-history.md).

**Test.** `TestVotersThatReturnLearnWhatWasSavedMeanwhile`.

**Cost.** Those of [FH1](FH1-moved-authority-leaves-its-history.md).
