# BO6: a restore that overtook the contacts left feeders off, unseen

State: limit

Known issue (Dispatching): A feeder whose contact is slower than `confirm_within` may need a close by hand, and pages. Raise that time.

Found by a model-run test of a dispatcher's shift, on real hosts.

- **How it showed.** Status points followed their breakers by 3 s. A shed of 24 MW was restored 2 s later. All four feeders stayed open and read `out`, `feeders` exited 0, and no outage was recorded.
- **Cause.** The restore withdrew the trips. The gateway answered that the contacts still read closed, and the desk took that for the end of their turns. It looked for a late opening only after a trip had been called failed.
- **Fix.** A withdrawn trip stays undecided until a report from 10 s after it. A late opening belongs to any trip that was never seen to take, so the order closes it, or names it if the gateway has no permit.
  A contact that is slower than `confirm_within` looks like [one that a crew has opened](K1-opening-just-after-a-trip.md), so it stays off, needs attention and is on record. To let the meter vouch for it [closed a crew's breaker](CS1-lost-load-earns-a-permit.md).
- **Cost.** A restore of a trip that never left settles up to 20 s later.
- **Tests.** `TestRestoreThatOvertakesTheContactsStillClosesWhatWasTripped`.
  `TestFeederIsRestoredBehindAContactThatLagsFourSeconds` is expected to fail.
