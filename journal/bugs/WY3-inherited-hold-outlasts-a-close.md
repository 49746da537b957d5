# WY3: an inherited hold outlasted a close from SCADA

State: fixed

Found by a model-run test of the fix of [ID2b](ID2b-moved-hold-is-lost-with-the-state.md), on real hosts. No release had it.

- **How it showed.** A feeder that was open by name moved to another authority, and SCADA closed it. For five minutes it still counted as held, so an order of 12 MW shed 6, and said so.
- **Cause.** A gateway calls a breaker closed only once it has the tally that could trip it, or that has lapsed. It looked among the breaker's tasks, and `inherited` makes none.
- **Fix.** It notes the slot of that directive too.
- **Test.** `TestInheritedHoldEndsOnceACrewHasClosedTheBreaker`.
- **Cost.** None.
