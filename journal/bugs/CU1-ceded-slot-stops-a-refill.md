# CU1: a slot that no term can close keeps a new disk catching up

State: fixed

Found by the simulator, in one schedule of a build that drew extra manifests. It has not been shown on real hosts.

- **Cause.** The slot was ceded to a term that has lost a voter. A page does not carry the cession, so a new disk drops that round. Since CR1's fix such a page does not count until the slot closes, and the voter could judge no undated id.
- **Fix.** A round that has passed to a later term can only fail, so no page waits for it.
- **Failed attempt.** To treat the slot as stranded. The voter then doubted all ids of that time, and the test failed as before.
- **Cost.** None is known.
- **Test.** `TestNewDiskCatchesUpBesideACededSlotThatNoTermCanClose`.
