# NG5: After an upgrade in the middle of a sag, the deeper shed is never proposed

State: fixed

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

- **Cause.** The upgrade dropped the stored level, so an earlier event's 60 stood for the present one. Catching up on two events did the same.
- **Fix.** The upgrade ends the event of each order from before the stored level. And when less is ordered after the last order has expired, the gateway compares its reading with that.
- **Test.** `TestUpgradeInASagStillAsksForMoreAsItDeepens`, `TestGatewayThatCatchesUpOnTwoEventsStillAsksForMore`.
- **Cost.** At most one more round each time that a long sag eases and deepens again.
