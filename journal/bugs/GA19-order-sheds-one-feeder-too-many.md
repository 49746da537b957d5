# GA19: an order shed one feeder more than it needed

State: fixed

Found by `TestDrawnShiftsKeepToTheDirectives` with `-seed 840008657 -stories 1`, one of 10,000 fresh seeds.

- **How it showed.** An order for 24 MW had 29 off. Its step did not name the sixth feeder.
- **Cause.** That one's gateway was cut off through a restore. The desk did not count it until the gateway had taken that step, or for five minutes.
- **Fix.** A feeder counts until it is seen closed. See [the rule](../off-until-seen-closed.md).
- **Test.** `TestOrderCountsAFeederWhoseGatewayHasMissedItsRelease`.
- **Cost and notes.** The first guess blamed a changed exemption and the restarts, which played no part.
