# UB8: a writer whose meter is frozen at a healthy value repeats the first stage's pulse when a sag deepens

State: fixed

Found by a model-run test of the gateway, on real hosts.

**How it shows.** The writer's meter stays at 50 Hz. The others order 30, and 13 s later 60. The writer sends the first stage's trip a second time.

**Cause.** Its own reading ends the event after `clear_for`, so it takes the 60 for a new sag.

**Failed attempt.** A deeper order was taken for the same event, unless its id says that the proposer has seen a calm. That ended the repeat, and lost the first stage of a true second sag
whose proposer had missed the calm, as one does that was down meanwhile.

**Why the writer alone cannot fix it.** The writer gets the same orders and the same readings in both cases, if the second sag does not show on its meter. Only a proposer's word that the sag has not broken could tell them apart, and an id holds none. To add that was not tried.
Of a second trip and a lost shed, the trip does less harm.

**Test.** Its expected failure became `TestFrozenMeterNeitherRepeatsAPulseInASagNorSwallowsTheNext`.

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. The proposer's id says which event an order is of, and the writer's own meter has no say.
Tests: `TestFrozenMeterNeitherRepeatsAPulseInASagNorSwallowsTheNext`.
