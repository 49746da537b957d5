# FH3: after two manifests in a row, the history stays two terms back

State: fixed

Found by a model-run test of rounds. A host asked only the term before the newest.

The cause and the fix are those of [FH1](FH1-moved-authority-leaves-its-history.md).

**Test.** `TestHistoryFollowsTwoMovesInARow`.

**Cost.** Those of [FH1](FH1-moved-authority-leaves-its-history.md).
