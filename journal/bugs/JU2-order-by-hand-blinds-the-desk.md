# JU2: an order by hand blinds the dispatcher's host

State: fixed

Found by a model-run test as a user, on real hosts.

- **Cause.** An agent has one receiver. `propose` took that place from the desk, which waited 5 s to take it back, and showed old positions as sure meanwhile.
- **Fix.** The desk stays the receiver, and `propose` reads from its stream `Reports`. If any other program takes the place, the desk says that it does not know, and takes it back after 0.5 s.
- **Not built.** The two could take turns. But each would miss what the other had confirmed, or read old reports as new.
- **Tests.** `TestDispatchersHostGoesOnReadingReportsDuringAnOrderByHand` and `TestDispatchersHostSaysThatAnotherReceiverHasItsReportsAndTakesThemBack`.
