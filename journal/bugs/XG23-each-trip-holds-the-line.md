# XG23: 32 trips took 13 s beside a frozen host

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** They took 3.5 s otherwise.
- **Cause.** Each trip asked for newer orders again, and waited 0.4 s while it held the line.
- **Fix.** The trips of one order share an answer, and wait in vain once. The case then took 3.6 s.
- **Cost.** None.
- **Tests.** `TestTripsOnOneLineWaitInVainForTheVotersOnlyOnce`. The case `each-trip-holds-the-line-while-it-asks` passes.
