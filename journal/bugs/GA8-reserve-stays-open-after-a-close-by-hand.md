# GA8: after a close by hand, the next sag did not close a reserve

State: fixed

Found by a model-run test on real hosts. Version 6 has the same rule.

- **How it showed.** `qmesh close` ended a reserve's hold, and SCADA opened it again. The next sag left it open, however much later. The sag after that closed it.
- **Cause.** A proposer dates the last sag by its own last order. A close by hand since then seemed to be this sag's one try.
- **Fix.** After a close by hand the gateway's own meter alone decides: it must have been calm for `clear_for` since. Voters pass no such close in a sag.
- **Test.** `TestReserveThatWasClosedByHandBetweenTwoSagsIsClosedInTheSecond`.
