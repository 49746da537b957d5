# KL8: overloaded hosts gave a few messages up before their expiry

State: fixed

**Found by** the outside check, as `full-lifetime` on a machine that was short of CPU. The three causes here come from reading, and each was then shown by a test.
A run with seed 1 before the fixes fits the second: the early receipts that we looked at were all of one sender, and at most 232 ms early.

| Cause | Fix | Test |
| --- | --- | --- |
| The inbox knows its sender's clock only to within the quickest round trip. It ended a message that had waited for longer than that by the early bound, which stays loose if nothing travels once the overload has passed | A message that may have over 1 s left is kept, and asked for again when a reader comes. The sender's host waits out the last second before its receipt | `TestMessageThatCameDuringAnOverloadLivesOutItsTime` |
| The Go library dated batches by a reading of its host's clock. One that was over 250 ms on its way made them seem old | The first reading counts from when it was asked for, up to 500 ms | `TestSlowGreetingNeitherEndsABatchEarlyNorMuchLate` |
| A greeting that took over 750 ms still made the first batches seem old. The agent cannot tell its own stall from a slow host | It reads the clock again on a second connection, for no longer than the batches would lose | `TestVerySlowGreetingEndsNoBatchEarly` |

**Cost.** Such a message travels twice. After a slow greeting, a batch that waits for a paused host can be handed over up to 750 ms after its expiry, where it was 250.

A very slow greeting costs one more connection.

**A wrong guess.** We held that asking again would keep batches waiting for as long as they lose. That is so only if every answer is as slow, and such a connection takes that time from each message anyway.

The check also counts a refusal as giving up. Those belong to [KL2](KL2-messages-refused-with-room.md).
