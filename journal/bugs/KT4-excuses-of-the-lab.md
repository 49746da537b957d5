# KT4: the lab excused what the brief does not

State: fixed

Found by a model's reading of `lab/check` against the brief.

| Excuse | Now |
| --- | --- |
| No proof was owed if the attacker had any fault within 10 s | It is owed once the evidence has arrived, unless only an audit can show the offence. `TestOffenceMustBeProvedWhenItCanBe` |
| Voters could count a culprit for 5 s after they held its proof, which hid KS3 | Gone. `TestRogueOpenersTallyMustStandWithoutKnownCulprits` |
| No round is owed if a standby may have claimed its slot during a fault | Only during a pause or a wrong clock, when its claim really is for another slot. `TestEarlyProposalClaimsALaterSlotOnAPausedStandbyAndNotOnADeadOne` |
| One full machine excuses its hosts' refusals, and room is 80% of a link at 400 bytes a message | A run on a full machine fails as invalid, unless overload is its subject. The excuse is counted, and has a ceiling. `TestARunOnAFullMachineIsInvalidUnlessOverloadIsItsSubject`. Room stays as it is, and the refusals that the lab does report are [KL2](KL2-messages-refused-with-room.md) |
| On over five machines, two tallies with equal counts can go unseen | Every machine keeps the hash of each tally that its agents get, and all are compared. `TestEveryMachineKeepsTheHashOfItsTallies`, `TestTalliesWithEqualCountsAreToldApartByTheirHashes` |
| The excuses lay in a dozen places, and nothing counted them | `check/excuses.go` lists all 16, each with a figure and a ceiling. `TestAnExcuseOverItsCeilingMissesAGoal` |

The stricter rules found nothing in 44 drawn scenarios, which were chosen for having both an offence and a fault.

In 35 played scenarios the most that one excuse covered was 23% of the messages (those of intruders' hosts), and 12% of the rounds (no quorum). Ceilings are higher, since a user's scenario may cut most of a mesh off on purpose.

**Cost.** None to the product. Only the lab's checks changed.
