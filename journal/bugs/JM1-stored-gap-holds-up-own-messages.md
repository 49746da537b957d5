# JM1: a stored gap held up the messages within a host that had a new disk

State: fixed

Found by seed 91086660, one of 100,000 fresh schedules of version 6. A message between two agents of one host had not arrived after 20 s. Nothing was lost.

**Cause.** A host that has lost its disk holds back other hosts' messages until it has heard enough witnesses. It tells its own by the sender's key, which a gap is stored without.
So its own gap waited, and all of the pair's later messages behind it.

**Fix.** Only a run with a payload waits. The seed passes with that change alone.

**Test.** `TestStoredGapHoldsUpNoMessageWithinAHostThatHearsNobody`.
