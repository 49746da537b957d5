# KW19: the status hid suspects, and passed claims on as facts

State: fixed

Found by a model's reading of the journal. While any host was down, no suspect was shown. An opener could make others say that voting had stopped. "Ready" did not mean a path to a quorum.

**First fix.** Suspects were hidden only for two minutes after an outage begins or ends, and for four if such changes go on. While it lasts they are shown, with the remark that it may explain them. A stop that rests on an opener's word names that host.

**Second fix.** An outage now excuses only the losses whose own paths it lay on, and a relay is tested before it needs attention: see [suspects](../suspects.md). Nothing is hidden any more.

**Test.** `TestRelaysAreJudgedRightAfterAnOutageAndWhileAHostFlaps`.

**Failed attempt.** Showing the suspicion during those two minutes as well blamed a healthy relay at once, in `TestEveryHostNamesTheDeadAndOnlyTheDeadAndRemembersWhoWasMissing`.

**An opener's word.** A host that takes no part in an authority cannot tell a lie about failed rounds from the truth: a round that no quorum saw leaves nothing else.
So it says that voting *may* have stopped, and to ask a voter. A lost quorum, which it sees for itself, is still a stop. `TestAnOpenersLieAboutFailedRoundsMakesNoOutsiderSayThatVotingHasStopped`.

**Readiness** cannot wait for a quorum: no host of a cold start would become ready, and liars could fail it. The same line of `status` now says if the host reaches no quorum.

**Two more false statuses,** found by a model-run pilot. Five orders in a row made an idle authority "quiet", and so stopped: its rounds must now have gone on for 15 s.
And agents that had all stopped still counted towards the winning share. See `watch/judgement_test.go`.

**A false stop that the simulator found,** in 2 of 8,000 schedules: a host reported a fault and voted all the same, so an opener that had just saved a round counted no quorum. A host in the last tally now counts, unless its fault came later.
`TestHostThatVotesInSpiteOfTheFaultThatItReportsLeavesNoFalseStop`.

**While a host has just started** `status` and the console say that the host cannot tell, where they said that none is known: `TestStatusSaysWhenItCannotJudgeSuspects`, and in a browser `TestAHostThatHasJustStartedSaysThatItCannotJudgeSuspects`.
