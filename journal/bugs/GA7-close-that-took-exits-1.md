# GA7: `qmesh close` exited with 1 after 35 s, though the breaker had closed

State: fixed

Found by one of 40 fresh seeds of `TestDrawnWatchesOfAControlRoomKeepToTheManual`, 144068349.

- **Cause.** A restore's step released the same feeder a second later, and a gateway reported only a breaker's newest order.
- **Fix.** It also reports each directive that is in force. The command is done unless the newer order may still undo it.
- **Tests.** `TestGatewayTellsOfASwitchingByNameThoughAStepHasFollowed` and `TestSwitchingByNameIsDoneBehindALaterOrderOnlyIfThatUndoesNothing`.
