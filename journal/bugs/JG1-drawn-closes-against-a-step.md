# JG1: drawn tests showed closes against a standing step

State: fixed

Found by a hunt of fresh seeds.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| Gateway, `StepsCross`, seed 923126233: a restore closed a breaker that a step held | A crossed step's release was read before the step that outranked it, and found the breaker closed. It then counted as carried out, and could not be taken back. So it ended the newer order's trip and hold. A release that has sent nothing is now always taken back | `TestCrossedReleaseThatFoundTheBreakerClosedEndsNoHold`, `…StopsNoTrip` |
| By reading that code: a step closed a feeder that a step unknown to it kept off | It was read before that one. The release stayed, though in the other sequence there is none | `TestStepReleasesNothingThatAStepUnknownToItKeepsThoughThatIsReadLater` |
| Desk, `DrawnShifts`, seeds 89255418 and 89255162: a step closed a feeder that the plan kept off | The test's own gateway was wrong. Having missed a withdrawal, it took the next step for a release. The real one first reads every step since the shed. The test's now goes by the step that first left the feeder out | `TestGatewayThatHasMissedAWithdrawalTakesTheNextStepForNoRelease`, on the real gateway; `TestPlanKeepsOffAFeederWhoseGatewayHasMissedItsWithdrawal` |

The first guess, that a step which only keeps a feeder sets no hold, was wrong: the trip's hold was there, and a later task hid it.
Seed 82668958 of the desk had an honest step refused on version 6. It passes with the count of [K9](K9-blocked-closes-pass-the-limit.md), and was not traced.
