# FG24: a start missed an order in force, and Last named an overtaken one

State: fixed

- **Found by** a model-run test with a lying host and odd inputs.
- **How it showed.** With a voter down, an order behind an expired one went to `Missed`. After 256 orders, `Last` passed over a merged restore.
- **Cause.** The walk through the newest rounds stopped at an expired one, and ranges have no subject.
- **Fix.** The walk goes on. `Last` is empty if a range lies between.
- **Test.** "a start finds an order behind one that has expired" in `TestNoOldOrderPassesForANewOne`, and `TestMergingLeavesWhatMaySupersedeAndNamesNoOvertakenOrderAsTheLast`.
- **Cost.** A start may read more slots.
