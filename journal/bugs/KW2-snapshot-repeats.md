# KW2: orders ran again after a snapshot was restored or the state was lost

State: fixed

- **Found by** the project's own notes on its limits.
- **How it showed.** They came unmarked, and could reclose a tripped breaker. A slow clock ran an expired one, and a lost answer repeated a pulse.
- **Cause.** Nothing tells a snapshot from a program that was down.
- **Fix.** Every order from before the start is in doubt. The actuator marks it, and needs no stamp. The gateway reads first, still sheds, and holds back a close or a pulse. A folder that is seen to be a copy holds back every order.
  The host's clock counts for the expiry, with what it has been behind its neighbours since its start. Before that, a machine that started with its clock where it had stopped sent a trip 8 s after its expiry. A lost answer repeats no close, and no output that is known to be a pulse.
- **Test.** `TestCloseFromBeforeTheStartIsHeldBack`, `TestPermitEndsWithAnySignOfAnotherHand`, `TestShedInForceIsTrippedAfterAnyLossOfStateUnlessTheBreakerReadsOpen`, `TestUndeclaredPulseIsSentAtMostOnceInAnEvent`, `TestNoOldOrderPassesForANewOne`, `TestActuatorAndHostThatAreBothSlowGoByTheNeighboursTime`.
- **Cost.** A plain restart holds back a close that is unfinished. `Describe` has one more field, and is called before each command. Fast neighbours can [stop a shed](PF7-fast-relays-stop-a-shed.md).
- **Commands of unknown direction.** One that only operators order, and whose row does not show what it does, was sent again after a snapshot, or else held back after every restart. Each command now leaves a mark in the machine's memory,
  which a snapshot does not take back. Such a command, and a known pulse, go after a start only if the mark shows that they never left: `TestCommandOfUnknownDirectionGoesOnceAndForAnOperatorAlone`. The marks have since gone.
  It costs a small file in `/dev/shm` for each output. After a boot nothing tells the two cases apart, so they are held back. Such a row now counts as a close.
- **A lost folder.** The machine's memory also notes each answered command, and whether its output has kept a value. So a first pulse is not repeated after a lost folder or a snapshot with no boot: `TestUndeclaredPulseIsSentAtMostOnceInAnEvent`.
  It costs two more small files for each Modbus output with no `confirm`.
- **Not taken.** To have `check` refuse a row with no `confirm`. That is the manual's own first example, so nearly every file of version 3 would stop working.
- **Failed attempt.** Never to repeat a first command that may be a pulse. That lost the first shed of every plain coil whose command was lost, or [whose writer hung](NG6-standby-never-sends-a-first-shed.md), and was undone.
- **What has no fix.** A Modbus pulse with no `confirm`, never yet seen to fall back, gives the same bytes as a plain coil that has not been written: no answer or no record, and a read of 0. The coil must be written, so a first pulse that sheds can
  come again after a lost answer, a kill in mid-command, or a boot with an old or lost folder. Only another pulse could tell them apart. Its expected failure became `TestUndeclaredPulseIsSentAtMostOnceInAnEvent`.
  Likewise a slow machine that hears no better clock sees just what it would if it had been down for a moment, and then a shed must go without waiting. It is marked, and a close is held back.

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. A breaker declares its position, or that a second trip is harmless, and is tripped by that. An undeclared row of an old file is sent at most once in an event, and for one from before the start only after a clean stop. Its direction no longer depends on a boot.
Tests: `TestUndeclaredPulseIsSentAtMostOnceInAnEvent`, `TestShedInForceIsTrippedAfterAnyLossOfStateUnlessTheBreakerReadsOpen`.
