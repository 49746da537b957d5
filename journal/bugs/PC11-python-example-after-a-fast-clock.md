# PC11: after one round under fast clocks, the Python example ignored true orders

State: fixed

Found by a model-run test of the clients. Version 3 did not have it.

**Cause.** Since [NA14](NA14-python-example.md) any winner overtook older slots, also one that is dated hours ahead.

**Fix.** Only a tally whose time has come overtakes others.

**Test.** The example now runs the actuator, which has `TestNoOldOrderPassesForANewOne`.

**Cost.** None.
