# K9: a thief whose dropped feeders stay open passes the limit

State: limit

Known issue (Dispatching): An intruder with a dispatcher's host, who blocks closes or takes trips back as if they had failed, adds twice the limit in each shortest rotation.

Found by a model's reading of the manual and the journal.

- **How it shows.** Each step drops the last feeders and opens others. The dropped ones stay open and page, and the total grows.
  Since steps can withdraw trips, this needs nothing but the host. In version 5 the intruder had to block the closes.
- **Cause.** Voters count what steps name. None hears of another substation's breakers.
- **The two runs.** A step withdraws a feeder's trip, and the next opens another. The breaker was stuck, and an honest desk makes up for it. Or it is open, and a thief adds to it. All voters but one see the same. The first run wants their votes, and the second not.
- **Tests.** `TestThiefWhoBlocksClosesStaysWithinTheLimit` and `TestThiefWhoCallsItsTripsFailedStaysWithinTheLimit`, both expected to fail.

| Option, on paper | Why not |
| --- | --- |
| Gateways tell the voters what is still open | The runs then differ only in one substation's word. A liar that tells the voters and not the desk stops a shed, and one that is cut off says nothing |
| Voters count a dropped feeder until its gateway votes again | Its vote says nothing of its breakers. If it held instead, lockouts at half of the substations would stop every shed |
| Voters count a withdrawn trip until a step that may close has released it | No such step passes in a sag, so an order at its limit could not make up for a stuck breaker when that matters most |
| A gateway closes a withdrawn feeder once the steps add up to over the limit | It cannot tell others' stuck breakers from open ones, so it would close under an honest order, outside its plan and stages |
