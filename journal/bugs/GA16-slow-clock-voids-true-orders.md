# GA16: GA14's fix let a slow clock void true sheds, holds and stand-downs

State: fixed

Found by a model-run second reading of [that fix](GA14-orders-from-clocks-that-ran-ahead-come-back.md), and shown on the gateway's bench. No release had it.
The first three rows take one step or directive whose `after` is above its slot. That may be a lie, or the true end of a spell of clocks that ran ahead.

| How it showed | Test |
| --- | --- |
| With its clock and its host's 8 s slow, a gateway tripped nothing for a sag, and raised no alarm | `TestDispatchersWordOnClocksThatRanAheadVoidsNoTrueOrderUnderASlowClock` |
| Both clocks were set back for a moment. It forgot an operator's or a step's hold, and the gateways' restore closed the breaker | the same, and `TestStepThatKnewTheFalseWordIsNotVoidedByIt` |
| Under a slow clock such a resume was read again. It ended a later stand-down, which was passed over from then on | `TestWordOnClocksThatRanAheadOutranksNoLaterStandDownWhenItIsReadAgainUnderASlowClock` |
| At 15 s slow, a late tally voided the order that had not known it, and now also the shed after that | `TestLateTallyUnderASlowClockVoidsNoShedThatFollowedOneWhichDidNotKnowIt` |

- **Cause.** A gateway voided every order up to that slot which looked ahead, for as long as it ran. True orders fill those slots, and look ahead to a slow clock.
- **Fix.** A step's word reaches only the steps that it knew, and that did not know it. A directive's reaches only directives, and only once. One voided order condemns later ones only if it is over a minute ahead.
- **Left.** See [the limits](../../spec/limits.md). A late tally under a slow clock still voids an order that did not know it, as in version 6. A spell of under a minute whose first round is voided keeps its later orders until their date, also as in version 6. [KN1](KN1-late-tally-voids-a-true-shed.md) and [KN3](KN3-restore-from-fast-clocks-stops-a-true-shed.md) have since mended those.
