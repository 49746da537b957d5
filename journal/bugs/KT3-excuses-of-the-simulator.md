# KT3: the simulator excused what the brief does not

State: fixed

Found by a model's reading of `sim/schedule` against the brief.

**Cause.** Each excuse was added for one failing seed, and was wider than that seed needed. Two took a host's word for the truth.

| Excuse | Now |
| --- | --- |
| A voter that lost its disk may stop below its endorsement of hours ahead | That breaks no pledge, since it cannot know. But a quorum behind a stop that voids a saved tally now breaks T2, with no exception. That is [KW10](KW10-stop-before-a-far-tally.md) |
| A host's stored promise to sign no stop excused its term | Gone. Where it happens it is [KH3](KH3-clocks-ahead-hold-up-a-handover.md) |
| A host's stored note said whether it had seen a handover wait | Only a lost disk excuses it |
| No round was owed once a stop had been asked for | Only once the stop has taken the opener or the quorum, which is [KH6](KH6-liar-withholds-its-stop.md) |
| No tally of an ended term, or of a slot that could not close, was read back | Each that a healthy host holds is |
| Every host was handed the newest manifest before the calm | One is |
| A voter could count a culprit for 5 s more | Gone, as in [KS3](KS3-quarantined-host-counted.md) |
| Outcomes got 26 s | 15 s, as in the outside check. Of 4,319 waits, none took over 10 |
| Any host's clock excused a late message | Only that of its sender's or receiver's host, across a reboot: [KW6](KW6-clocks-at-a-restart.md) |
| A gap could replace a numbered message after any lost disk | Only where the message can no longer have its place |

The excuses that stay cost rounds, and never allow a wrong answer. Each stands for a bug with an expected failure of its own: KH2, KH3, KH4 and KH6.

Of 19,154 fresh schedules under these checks, none gave a wrong answer or lost confirmed data. Eight missed progress: one by [PS2](PS2-tally-that-only-its-opener-holds.md), three by [PS3](PS3-message-sent-again-gets-a-gap.md),
two by [PS4](PS4-queue-of-manifests-delays-rounds.md), and two by KH4, where a slot was ceded to an only voter that had restarted.

**Test.** `TestNoScheduleBreaksAPromise`, and `.ci/check-planted`. Its plants `HEIRS_…` put FH1 to FH7 back, and the simulator finds each within 500 seeds.

**Cost.** None.
