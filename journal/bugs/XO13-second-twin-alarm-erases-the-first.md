# XO13: a twin alarm erased that of an earlier key

State: fixed

Found by a model-run test of evidence and watching.

- **How it showed.** It was gone after a restart.
- **Cause.** Alarms were stored by host.
- **Fix.** That of a replaced key is stored under that key.
- **Cost.** One more entry for each such key.
- **Tests.** `TestAlarmOfEachKeyOutlastsARestart`. The case `second-twin-alarm-erases-the-first` passes.
