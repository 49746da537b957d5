# BS1: a dead sensor at the voters blocks every restore

State: limit

Known issue (Switching): No restore or close by hand passes while most voters cannot read one of the points that they shed for. Mark questions that do not concern the whole grid as `local`.

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Four of five voters also shed for hot oil, and that RTU was down. No restore of a frequency shed passed, by hand either.
- **Cause.** Since [BG8](BG8-other-restore-passes-in-a-sag.md) a voter needs a reading for each question that sheds. Nothing in its file says which of them concern the whole grid. Version 5 restored here.
- **The two runs.** A voter sheds for two points, and the second is dead. The first is the frequency and the second oil, so load may come back. Or it is the other way round, and there may be a sag. The files differ only in names and numbers.
- **Not chosen.** To wait only for meters that shed as they fall. A deficit in MW rises, and concerns the whole grid.
- **Way out.** A question may say that it is `local`. The default stays the safe one.
- **Tests.** `TestDeadSensorOfALocalQuestionHoldsBackOnlyItsOwnRestore`. `TestVoterWithADeadOilSensorPassesTheRestoreOfASag` is expected to fail.
