# BS1: a dead sensor at the voters blocks every restore

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** Four of five voters also shed for hot oil, and that RTU was down. No restore of a frequency shed passed, by hand either.
- **Cause.** Since [BG8](BG8-other-restore-passes-in-a-sag.md) a voter needs a reading for each question that sheds. Nothing in its file says which of them concern the whole grid. Version 5 restored here.
- **The two runs.** A voter sheds for two points, and the second is dead. The first is the frequency and the second oil, so load may come back. Or it is the other way round, and there may be a sag. The files differ only in names and numbers.
- **Not chosen.** To wait only for meters that shed as they fall. A deficit in MW rises, and concerns the whole grid.
- **Fix.** `check` demands `local`, true or false, of each question that sheds by a meter. A file without it still sheds, and pages from its start. Its dead sensor still holds restores back, as one of the whole grid must.
- **Tests.** `TestDeadSensorOfALocalQuestionHoldsBackOnlyItsOwnRestore`. `TestQuestionThatMayBeLocalIsRefusedByTheCheckAndHoldsRestoresWhileItsSensorIsDead`.
