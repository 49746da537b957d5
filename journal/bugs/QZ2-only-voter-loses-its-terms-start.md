# QZ2: an only voter of a later term never voted again after it lost its disk

State: fixed

Found by a model's reading of the rules for handovers, and shown in the simulator, and on real hosts as QF3. It took an authority with no standby, whose earlier hosts were retired.

**Cause.** No other host had to hold the certificate of the term's start.

**Fix.** The voter leaves it on its neighbours with its trace, and asks for it when it starts.

**Test.** `TestOnlyVoterOfALaterTermVotesAgainWithANewDisk`.

**Cost.** One certificate to each neighbour for each term and start.
