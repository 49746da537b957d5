# GA6: `restore --except` had another feeder tripped first

State: fixed

Found by a model-run test on real hosts, in one of four tries.

- **How it showed.** The other dispatcher's host led the order. It made up for the spared feeder at once, and that step overtook the restore. So a feeder was off for 6 s in vain, and the restore was planned five times. Without `--yes` it would have asked again each time.
- **Cause.** What an order spares is saved a round ahead of it.
- **Fix.** No host takes a step of the last order until the new one has come, or 15 s have passed.
- **Cost.** If the new order is never given, the last one stands still for so long.
- **Test.** `TestOldOrderSwitchesNothingBetweenANewOnesSparingAndItsFirstStep`.
