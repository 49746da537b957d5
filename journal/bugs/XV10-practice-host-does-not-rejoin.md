# XV10: a host of the practice grid did not rejoin

State: fixed

Found by a model-run test of the console.

- **How it showed.** Killed, and started with `qmesh run`, it connected to no neighbour.
- **Cause.** The lab's shaped links begin with a preamble that a plain host neither sends nor takes.
- **Fix.** The practice grid has plain links.
- **Cost.** None that is known.
- **Tests.** `TestHostOfThePracticeGridRejoinsWhenItIsStartedByHand`. It fails without the fix.
