# GA4: a desk never learned what was saved while its clock was slow

State: fixed

Found by reading why the desk's seeded test drew no wrong clocks, and shown on whole hosts with a fake clock.

- **How it showed.** One dispatcher's host was over a minute slow for 20 s. Afterwards it said `STANDS DOWN` for good, though the other had resumed. After a restore that it had missed, the voters held its next shed.
- **Cause.** A desk passes over what is dated ahead, since all clocks may have been. Nobody gave it that tally again.
- **Fix.** It keeps those, and takes them once its clock is set forward (`desk/early.go`).
- **Two more,** in the first 5,000 fresh seeds with wrong clocks. Such a desk did not count a slow breaker that opened after its trip was taken back: it had dated that by its own clock, or stopped waiting too soon.
- **Not built.** To take each when its date comes. One that was saved while all clocks ran ahead would then outrank the true orders since.
- **Left.** A clock that is slewed, and never set, by over a minute. The desk then lacks those steps until the next, and [the gateways](GA5-desk-keeps-a-directive-whose-end-was-pruned.md) tell it what has ended. [KN11](KN11-slewed-clock-hides-steps.md) has since mended that.
  A gateway whose own and whose host's clocks were slow at a resume still stands down, and pages, until the next resume.
- **Tests.** `TestDeskHasAllThatWasSavedWhileItsClockWasWrong` and `TestDeskWhoseClockIsWrongSeesASlowTripThatWasTakenBack`. `TestDrawnShiftsKeepToTheDirectives` now draws wrong clocks, and 6 of its 50 seeds fail without the fix.
