# K9: a thief who can block closes passes the limit

State: open

Known issue (Dispatching): An intruder who has a dispatcher's host and can also block closes adds twice the limit in each shortest rotation.

Found by a model's reading of the manual and the journal.

- **How it shows.** Each step releases the last feeders and opens others. The released ones stay open and page, and the total grows.
- **Cause.** Voters count what steps name. None hears of another substation's breakers.
- **Not tried.** Gateways could sign what they still have open, for the voters to count. That is a new format, and a lying substation could then use up the limit.
- **Tests.** `TestThiefWhoBlocksClosesStaysWithinTheLimit`, expected to fail.
