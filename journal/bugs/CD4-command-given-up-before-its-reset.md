# CD4: an MQTT command was given up just before its connection was reset

State: fixed

Found by `TestBrokerThatStallsJustBeforeACommandNeverDeliversIt`, which failed in 4 of 15 runs on a starved machine.

- **How it showed.** A stalled broker woke, and delivered a command that the gateway had given up.
- **Cause.** Two goroutines closed the socket. The second returned at once, while the first had yet to reset it.
- **Fix.** All wait for the one close. That test then passed 75 runs of 75.
- **Test.** `TestNobodyGivesASessionUpBeforeItsConnectionIsReset`.
