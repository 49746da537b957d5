# FH2: a term's last round never reaches the new voters

State: fixed

Found by model-run tests of rounds and of the client record. Its id was saved again, and cursors missed it. New voters copied once, when the manifest came.

The cause and the fix are those of [FH1](FH1-moved-authority-leaves-its-history.md).

**Test.** `TestLastRoundOfATermReachesTheNewVoters`.

**Cost.** Those of [FH1](FH1-moved-authority-leaves-its-history.md). A new term's first round waits one exchange with the old voters.
