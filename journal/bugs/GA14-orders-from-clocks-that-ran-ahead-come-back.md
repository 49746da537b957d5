# GA14: what was saved while all clocks ran ahead stopped true orders

State: fixed

Found by a model-run test on real hosts, whose clocks were all set an hour ahead for some seconds. The last row was found by reading, and shown on the gateway's bench.

| How it showed, until that hour was over | Cause | Test |
| --- | --- | --- |
| Orders worked until the gateways restarted. Then the voters held every `shed` | The step that was dated ahead came again, and the dispatcher's host had forgotten it. Version 6 has the same code | `TestStepFromClocksThatRanAheadHoldsNoOrderAfterARestart` |
| `qmesh close` did not close a breaker that had been opened then | A gateway set aside only the first round of such a spell | `TestBreakerThatWasOpenedByNameUnderClocksThatRanAheadCanBeClosed` |
| After a restart a stand-down and a sparing of that time stood again. By the code, a resume of that time could also end a true stand-down once its date had come | The board did not know them again | `TestDirectivesUnderClocksThatRanAheadStayOutrankedWhenTheyAreReadAgain` |
| After a shed and a restore of that time, a true sag tripped nothing, with no alarm | As in the second row. Version 6 has the same code | `TestShedAndRestoreUnderClocksThatRanAheadOutrankNoTrueShed` |

- **Fix.** A step or directive whose `after` is above its own slot shows that those slots are of such a spell, and a gateway sets their orders aside. So too all that are dated after one which it has set aside. A board keeps the slots of the last 32 directives that it has outranked. That went too far: see [GA16](GA16-slow-clock-voids-true-orders.md).
- **Left.** See [the limits](../../spec/limits.md): state that is lost before the date comes, and a spell whose first round is no order. [KN2](KN2-resume-from-fast-clocks-ends-a-later-stand-down.md) and [KN3](KN3-restore-from-fast-clocks-stops-a-true-shed.md) have since mended those, but for [KN2b](KN2b-marks-from-fast-clocks-come-back.md).
