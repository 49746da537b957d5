# KW19: the status hid suspects, and passed claims on as facts

State: partly fixed

Found by a model's reading of the journal. While any host was down, no suspect was shown. An opener could make others say that voting had stopped. "Ready" did not mean a path to a quorum.

**Fix.** Suspects are hidden only for two minutes after an outage begins or ends, and for four if such changes go on. While it lasts they are shown, with the remark that it may explain them. A stop that rests on an opener's word names that host.

**Test.** `TestAHostThatStaysDownOrFlapsExcusesNoRelayForEver`.

**Failed attempt.** Showing the suspicion during those two minutes as well blamed a healthy relay at once, in `TestEveryHostNamesTheDeadAndOnlyTheDeadAndRemembersWhoWasMissing`.

**No fix.** A host that takes no part in an authority cannot tell a lie about failed rounds from the truth without following those rounds: a round that no quorum saw leaves nothing but its opener's word. `TestAnOpenersLieAboutFailedRoundsMisleadsNoOutsider` shows that, and is expected to fail. Readiness cannot wait for a quorum: no host of a cold start would become ready, and liars could fail it. `status` says beside it when too few voters are within reach.

**Cost.** A lasting outage can make a healthy relay look suspect.
