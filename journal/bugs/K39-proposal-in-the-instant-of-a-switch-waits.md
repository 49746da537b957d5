# K39: a proposal in the instant of a switch waits

State: partly fixed

Known issue (Recovering and upgrading): With a third of the voters out, a proposal that arrives just as hosts with no `/dev/shm` switch releases waits until they return.

Found on real hosts, with three of ten voters out: see [upgrading](../upgrading.md).

- **Cause.** The call loses its connection, so `Decide` must learn the fate of that slot. All voters have just restarted, and need referees for that.
- **Fix.** A reader wants one pledge more than a quorum if a voter may have lost its disk. A start with a [voucher](../vouchers.md) no longer counts as that. In `model/prune.pml` only a replaced disk ever did.
  The last start with no voucher is dated by the machine's uptime too, since its clock may have been behind: `TestVoucherEndsNoDoubtOfADiskThatWasPutBackUnderASlowClock`.
- **What is left.** A start with no voucher looks like one on an old disk, which may have forgotten a lock. The host answers the proposals that wait before it leaves, so only the instant of the close is hit.
- **Tests.** `TestFateOfTheSlotOfASwitchIsSoonKnownWithThreeOfTenOutWithVouchers` fails without the fix. `TestFateOfTheSlotOfASwitchIsSoonKnownWithThreeOfTenOut` is the expected failure.
