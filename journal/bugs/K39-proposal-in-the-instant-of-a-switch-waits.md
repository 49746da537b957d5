# K39: a proposal in the instant of a switch waits

State: open

Known issue (Recovering and upgrading): A proposal that arrives just as its host switches releases can wait until absent voters return.

Found on real hosts, with three of ten voters out: see [upgrading](../upgrading.md).

- **Cause.** The call loses its connection, so `Decide` must learn the fate of that slot. All voters have just restarted, and need referees for that.
- **Fix.** None was tried. The host answers the proposals that wait before it leaves, which leaves only the instant of the close.
- **Tests.** `TestFateOfTheSlotOfASwitchIsSoonKnownWithThreeOfTenOut` is the expected failure.
