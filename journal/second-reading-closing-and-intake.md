# A second reading of the closing share, the intake, cuts and claims

A model that had written none of these read their code and each changed test, and ran the simulated tests on other inputs. It ran no real hosts.

## Changed tests

| Test | Verdict |
| --- | --- |
| The queue's tests, moved from `api` to `intake` | As strict about order and refusals. They no longer looked at the API's codes, and nothing else did. `TestEachRefusalOfTheQueueHasItsCode` does now |
| `TestRetryOvertakesNoOtherAgent` | Stricter: it looks at what opens, and not at the queue |
| `TestBacklogThatDoesNotCloseIsTakenUpAFewSlotsAtATime` | One slot at a time, where it wanted two to four. That is the new design, and the upper bound is tighter |
| `TestSlotsOfALostPeriodAreClosedAFewAtATimeWhileRoundsGoOn` and its control | Deleted with the wait that they measured, and nothing took their place. `TestLostPeriodOfBusyVotersIsClosedWhileEveryLaterRoundIsSavedInTime` demands what that wait was for |
| `TestClaimIsRepeatedOnlyWhileItIsUnanswered` | Its old case now wants no repeat, since the acting host's answer is enough. A new case still wants one |
| Three tests that set `Overload` | They now set the load, or both, since a late timer alone no longer counts as one |

## Findings

**The backlog's share is too large at the least rate that `plan` accepts.** Twelve more splits were tried, of 6 to 12 hosts with 2 to 4 authorities.

| Links | Splits after which some round was late |
| --- | --- |
| The least rate, and no split | 0 of 12 |
| The least rate | 8 of 12, with 1 to 26% of the later rounds. The worst had 9 hosts and 2 authorities |
| A quarter more, and half more | 0 of 12 each |

Every old slot got its outcome. Without the voters' questions for missed outcomes, 8 of 12 failed too.

Reading found no wrong answer in the intake, in the doubt of named ids, in cuts, or in the claims.
