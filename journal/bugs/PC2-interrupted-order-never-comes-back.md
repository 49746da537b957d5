# PC2: an interrupted shed never came back, though a quorum saved rounds

State: fixed

- **Found by** a model-run test of the clients. It came with the fix of [FG5](FG5-overtaken-order-unmarked.md).
- **How it showed.** One voter of four was dead, and a machine with a voter and an actuator rebooted during a shed. The shed had 40 s left, and lapsed.
- **Cause.** An interrupted order waited until every later slot was known. The slots of the reboot read `catching up` for as long as the voter was dead.
- **Fix.** It has the same patience as any order from before the start, and then comes as `Unsure`, if its host can account for the present slot. A host that is down or cut off cannot, and the order still waits.
- **Test.** "an interrupted order waits for no slot that stays unknown, once its host is in touch" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** Such an order may be overtaken by one in a slot that no voter has shown. It is marked `Unsure`, and a program that ignores the mark would act on it.
