# EY3: the last gateway to get the voters' word was replaced

State: fixed

Found by a model-run test of the fix of [DP3](DP3-large-order-asks-all-voters.md), on real hosts. In 2 runs of 3, 18 MW were off for about a second under an order of 12.

**Cause.** Two trips had waited through two steps. One left first, so the other's gateway seemed to wait alone, and was made up for.

**Fix.** A gateway waits alone only if no other has been waiting until just now.

**Wrong guess.** We took that for the whole cause. The script went on failing, in 1 run of 3 and then 5 of 8, because of [EV1](EV1-trip-fails-as-it-leaves.md).

**Cost.** One that really is stuck may get a third try, of 30 s.

**Test.** `TestGatewayThatIsOnlyTheLastToGetTheVotersWordIsNotMadeUpFor`.
