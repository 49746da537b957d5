# KT4: the lab excused what the brief does not

State: partly fixed

Found by a model's reading of `lab/check` against the brief.

| Excuse | Now |
| --- | --- |
| No proof was owed if the attacker had any fault within 10 s | It is owed once the evidence has arrived, unless only an audit can show the offence. `TestOffenceMustBeProvedWhenItCanBe` |
| Voters could count a culprit for 5 s after they held its proof, which hid KS3 | Gone. `TestRogueOpenerMayNotCountAnOldCulprit` |
| No round is owed if a standby may have claimed its slot during a fault | Only during a pause or a wrong clock, when its claim really is for another slot. `TestEarlyProposalClaimsALaterSlotOnAPausedStandbyAndNotOnADeadOne` |
| One full machine excuses its hosts' refusals, and room is 80% of a link at 400 bytes a message | Stays. The brief allows an open refusal, so it hides no loss. The refusals that the lab does report are [KL2](KL2-messages-refused-with-room.md) |
| On over five machines, two tallies with equal counts can go unseen | Stays, since no second machine was at hand to try a change. Every run on one machine keeps and compares all tallies |

The stricter rules found nothing in 44 drawn scenarios, which were chosen for having both an offence and a fault.

**Cost.** None to the product. Only the lab's checks changed.
