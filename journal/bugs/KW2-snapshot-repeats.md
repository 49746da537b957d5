# KW2: orders ran again after a snapshot was restored or the state was lost

State: partly fixed

- **Found by** the project's own notes on its limits.
- **How it showed.** They came unmarked, and could reclose a tripped breaker. A slow clock ran an expired one, and a lost answer repeated a pulse.
- **Cause.** Nothing tells a snapshot from a program that was down.
- **Fix.** Every order from before the start is in doubt. The actuator marks it, and needs no stamp. The gateway reads first, still sheds, and holds back a close or a pulse. The host's clock counts for the expiry. A command that may be a pulse is not repeated after a lost answer.
- **Test.** `TestLostStateFolderClosesNoBreakerAgainAndStillSheds`, `TestPulseIsSentOnceInAnEventThoughItsAnswerIsLost`, `TestNoOldOrderPassesForANewOne`.
- **Cost.** A plain restart holds back a close that is unfinished. A plain coil's first command is not repeated after a lost answer.
- **What is left.** Two cases have the same inputs as ones that must act. A Modbus pulse with no `confirm`, never yet seen to fall back, looks like a plain coil that has not been written: after a snapshot, a lost folder or a kill in mid-command it can be sent again. Holding all of those would hold every first shed after a start. And if the host's clock is as slow as the program's after downtime, an expired order looks in force: it comes marked, and a gateway sends it only if it sheds.
