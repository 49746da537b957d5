# CR3: a start that ended at once lost the voucher

State: fixed

Found by a model-run test of the clients' record, on four real hosts.

**How it showed.** [RS1](RS1-restart-in-a-handover-beside-a-dead-voter.md)'s stall came with no reboot: the voter was stopped 10 to 30 ms into its start, or started on a disk that was read-only for 4 s.

**Cause.** Each start erased the [voucher](../vouchers.md), and wrote its own only after its first sync.

**Fix.** A start keeps the voucher until then, and adds its nonce. It has promised nothing so far, so the next start may pass over it, on the disk and in what neighbours remember.

**Cost.** The voucher's file has 255 bytes. After over 24 such starts in a row the host doubts its disk.

**Tests.** `TestStartThatPromisesNothingCostsNoVoucher` and `TestStartWithNoStorePassesItsVoucherOn`.
