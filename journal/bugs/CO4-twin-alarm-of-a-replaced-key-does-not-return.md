# CO4: a twin alarm about a replaced key does not return to a recovered host

State: open

Known issue (Dealing with an intruder): A host that has lost its data does not get back twin alarms about keys that were replaced, and `incident` there counts none.

Found by a model-run test of the operator's tools.

- **How it showed.** After a twin, a rotation and the loss of an archiver's disk, its report had no alarm, and exited with 0. Other hosts had the alarm.
- **Cause.** Hosts pass on, and take, only alarms about a present key.
- **Fix.** None has been tried. Whoever holds a replaced key could make such an alarm at any later time, so one that is handed back must not page.
- **Tests.** `TestAlarmOfAReplacedKeyReturnsToAHostThatHasLostItsDisk` is the expected failure.
