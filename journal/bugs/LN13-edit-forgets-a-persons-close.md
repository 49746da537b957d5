# LN13: an edit of a breaker's points forgot that a person had closed it

State: fixed

Found by [the drawn nights](../switching-nights.md), in 1 of 500.

- **How it showed.** The gateway restarted with its lockout at another point, and the standing order then tripped a tie that a crew had closed.
- **Cause.** The mover ended with the permit.
- **Fix.** A close stays on record through an edit.
- **Test.** `TestPersonsCloseOutlastsAnEditOfTheBreakersPoints`
