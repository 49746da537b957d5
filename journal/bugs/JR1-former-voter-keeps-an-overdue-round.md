# JR1: a former voter kept a round overdue for good

State: fixed

Found by the simulator. A colluding opener showed a motion of the present term only to a host that had voted in an earlier one, and was then quarantined.

**Cause.** That host took the round up, and told the closers of it. They take a quarantined opener's round only on the word of a host that has served since its term, so nobody closed the slot. No answer was wrong.

**Fix.** A host ignores an opener's calls about a term in which, and since which, it has had no part. `TestFormerVoterKeepsNoRoundThatOnlyItWasShown` shows it.

**Cost.** None that is known. No honest opener calls such a host.
