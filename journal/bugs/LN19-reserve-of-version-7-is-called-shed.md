# LN19: a reserve at rest was still called shed, beside a gateway of version 7

State: fixed

Found by [the drawn nights](../switching-nights.md), as the rest of [ID9](ID9-reserve-at-rest-is-called-shed.md).

- **How it showed.** After a sag and its restore, `qmesh feeders` said that a tie was off by an automatic shed.
- **Cause.** Version 7 reports the restore that opens a reserve just as it reports the shed that opens a feeder. The desk took both for a shed.
- **Fix.** A row with a stage is no reserve's. Of any other the screen says that it may be either, and that the gateway's upgrade will tell.
- **Test.** `TestBreakerThatMayBeAReserveAtRestIsNotCalledShedOnTheWordOfVersion7`.
- **Cost.** The command still exits with 1 until that gateway is upgraded. So CI's nights, which want a calm screen, still leave out the kind `old-reports`.
- **Not chosen.** To say nothing, which would hide a shed feeder. To go by the question's name in the order's id, which a file chooses freely.
