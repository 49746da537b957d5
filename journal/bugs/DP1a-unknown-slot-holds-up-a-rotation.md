# DP1a: a slot with no known outcome holds up a rotation

State: limit

Known issue (Dispatching): While the outcome of a slot is not known, a rotation switches nothing, for up to five minutes or until a new order.

Found by the [model-run outside check](../outside-check-5.md).

- **How it shows.** With one of five voters cut off and another restarted, trips came up to 7 s late.
- **Why it stays.** A run in which that slot saved a restore and one in which it saved nothing look the same to the gateway. The first forbids the trip, and the second wants it. See [DP1](DP1-step-crosses-a-restore.md).
- **What has changed.** The desk no longer replaces a feeder while its trip waits so.
- **Tests.** `TestRotationTripsThoughAnEarlierSlotStaysUnknown` is expected to fail. `TestStepOfAReplacedOrderSwitchesNothing` has the other run.
