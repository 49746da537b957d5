# KN3: a restore from fast clocks stopped every true shed

State: fixed

Found by a model-run reading of the code, and then shown on real hosts.

- **How it showed.** The first round of the spell was on another matter. Five true sheds then tripped nothing, with no page.
- **Cause.** The far order had to show that its opener knew nothing of the true one.
- **Fix.** [Rule 4](../five-rules.md#4-a-wrong-clock-stops-closes). It now has to show that it did.
- **Test.** `TestRestoreFromClocksThatRanAheadStopsNoTrueShed` and `TestRestoreThatIsDatedAheadEndsTheShedThatItLeadsBackTo`
