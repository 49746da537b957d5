# BS1: a dead sensor at the voters blocks every restore

State: open

Known issue (Switching): No restore or close by hand passes while most voters cannot read one of the points that they shed for. Mend the sensor, or close from SCADA.

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Four of five voters also shed for hot oil, and that RTU was down. No restore of a frequency shed passed, by hand either.
- **Cause.** Since [BG8](BG8-other-restore-passes-in-a-sag.md) a voter needs a reading for each question that sheds. Nothing in its file says which of them concern the whole grid. Version 5 restored here.
- **Fix.** None yet. To pass over the unread question would bring BG8 back when the dead meter is the frequency's.
- **Tests.** `TestVoterWithADeadOilSensorPassesTheRestoreOfASag` is expected to fail.
