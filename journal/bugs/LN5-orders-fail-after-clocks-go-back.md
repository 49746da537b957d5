# LN5: new orders were passed over or held after all clocks went back

State: fixed

Found by the drawn nights, which join real desks and gateways.

- **How it showed.** After 20 s a new order counted as the earlier. After 70 s the voters held every step for minutes.
- **Cause.** Orders rank by their dates. And the desk had dropped a step as dated ahead, which the voters had kept.
- **Fix.** The first is refused, with the seconds to wait. Once a step is held, the next claims to know the dropped one.
- **Test.** `TestOrderThatWouldCountAsEarlierThanTheLastIsRefused`, `TestOrderIsSavedBesideVotersThatKeepAStepWhichTheDeskHasDroppedAsDatedAhead`.
