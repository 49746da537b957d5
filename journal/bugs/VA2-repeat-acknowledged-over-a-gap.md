# VA2: a repeat was called `acknowledged`, though the receiver's host held a gap for it

State: fixed

**In version 5.** A status names the ranges whose payloads are synced ([mail-lives.md](../mail-lives.md)). `TestRepeatAfterALostDiskIsNotAcknowledgedOverAGap` passes. The rest of this page tells of version 4.

**Found by** a model-run test of the fix of [UA4](UA4-acknowledged-on-no-disk.md), on real processes. The fix of [TA3](TA3-repeat-after-a-damaged-outbox.md) caused one of its two forms.

**How it showed.** A wrong bit took the first of two queued messages from the sender's host, so the receiver's had a gap and the second. The sender's host then lost `store.keys`, or its whole disk, and the agent sent both again.
Both were called `acknowledged`, and the receiver got a gap and the second.

**Cause.** The receiver's host says how far its disk has a stream in one number, which passes over gaps. The sender's host had forgotten that it announced one.

**Fix.** A message that is sent again after damage took it from the outbox stays `queued` until its final receipt.

**Test.** `TestRepeatAfterDamageIsNotAcknowledgedOverAGap`.

**Cost.** `qmesh send --until acknowledged` waits for the final receipt of such a message. One that was `acknowledged` before the damage is `queued` again.

**What is left.** The same after the loss of the whole disk or a restore, where nothing tells the host of the gap. And after a further restart, since it knows only in memory which numbers damage took.
The receiver gets the gap, and the final receipt is true. `TestRepeatAfterALostDiskIsNotAcknowledgedOverAGap` is an expected failure.

**Not tried.** Having the receiver's host name the gaps among what it holds, which changes the status record.
