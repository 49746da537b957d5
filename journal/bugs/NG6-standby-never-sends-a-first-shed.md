# NG6: A standby that takes over never sends a coil's first shed

State: fixed

Found by a model-run test of the gateway, after it was changed to work from the set of saved orders. Version 3 did not have it.

- **Cause.** No read tells a pulse that the writer has sent from a coil that it has not written, so a standby took every first command as sent. The test that covered this had been changed to teach it the coil first.
- **Fix.** Just before such a command the writer connects to a socket of each standby. The connection waits there, though the writer dies or the standby is paused. A standby that has none sends the shed.
- **Test.** `TestStandbyTripsOnlyWhatTheCloserHasNot`. Two others went with the marks that gateways shared.
- **Cost.** Eight local connections before each such command.
- **What has no fix.** If the writer's first command to a coil is lost and it then dies, the standby sees what it would after a pulse that has gone. It pages and does not send. Its expected failure became `TestStandbyTripsOnlyWhatTheCloserHasNot`.

**Version 5** [switches by position](../switching.md), which replaces all of the above and its tests. A standby trips by the position, whatever its writer has sent.
Tests: `TestStandbyTripsOnlyWhatTheCloserHasNot`.
