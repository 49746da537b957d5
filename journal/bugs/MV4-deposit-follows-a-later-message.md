# MV4: after damage, a deposit put a message behind a later one

State: fixed

Found by seed 4732 of `mishaps` with [many deposits](../patches/mishaps-with-many-deposits.patch). It was not tried on real hosts.

- **How it showed.** A receiver moved. Damage at the sender's host then took all three rows that told of one message. The receiver got that after the next, with no mark of it.
- **Cause.** What a [deposit](TA2-receiver-moves-and-a-disk-is-lost.md) brings back goes behind what the outbox has of the same lives. That is right for an old disk, which has a beginning of the queue. A damaged one can have a hole.
- **Fix.** A deposit is passed over if the outbox holds a later message of its lives, or knows one to be consumed. The old host's word then makes a gap.
- **Test.** `TestDepositPutsNothingBehindALaterMessageOfItsLife` failed before.
