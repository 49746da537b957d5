# TA9: after its receiver has moved, a restore at the sender takes an `acknowledged` message with no gap

State: open

**Found by** a model-run test of the fix of [TA2](TA2-receiver-moves-and-a-disk-is-lost.md), on real processes. It is older than that fix.

**How it shows.** "hello" is consumed, and the sender's host is backed up. "open" is acknowledged, and its receiver is moved to a host that is down. The backup is restored, and neither "open" nor a gap comes.

**Cause.** The new host ignores the old one's word on a session that the sender's host knows. Otherwise a stolen former host could turn all future messages of a session in use into gaps.

**Not tried.** The sender's host could say whether it has taken anything in that session since its start. A session without a sender's own number is never used again after one, so its gap would be safe.

**Test.** `TestMovedReceiverGetsAGapThoughItsSenderIsBackOnABackup` is an expected failure.
