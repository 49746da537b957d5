# CO4: a twin alarm about a replaced key does not return to a recovered host

State: fixed

Found by a model-run test of the operator's tools.

- **How it showed.** After a twin, a rotation and the loss of an archiver's disk, its report had no alarm, and exited with 0. Other hosts had the alarm.
- **Cause.** Hosts passed on, and took, only alarms about a present key.
- **Fix.** Hosts also keep and pass on one conclusive alarm for each key that was replaced or revoked. Whoever holds such a key could make one at any later time, so it is listed and exported, but raises no event and no page.
- **Cost.** One row of up to 9 kB for each such key. Agents that follow alarms get these too.
- **Tests.** `TestAlarmOfAReplacedKeyReturnsToAHostThatHasLostItsDisk`.
