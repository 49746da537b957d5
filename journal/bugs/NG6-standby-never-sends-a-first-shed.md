# NG6: A standby that takes over never sends a coil's first shed

State: open

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

**Cause.** `send.go` spends all commands in a standby if the coil may be a pulse. `TestStandbyWritesOnly...` covered this, and was weakened to teach the coil first. No fix was tried.

**Test.** `standby-never-sends-a-first-shed.py`, an expected failure.
