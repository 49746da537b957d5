# RG7: a gateway with a new state skipped the gateways' restore, with no alarm

State: fixed

Found by reading, in a model-run test of the gateway's fixes.

**How it showed.** In a test on a made-up clock. Gateways had shed before the folder was made, and an operator had restored some time before that. The breaker stayed open.

**Cause.** A new state takes only the orders by hand from the history, so that old restore passed for the last word.

**Fix.** After an order by hand from before the folder, a restore with no known shed is held back. It pages unless the output shows it.

**Test.** `TestRestorePagesAtABreakerThatHasBeenOpenSinceANewStateBegan`.

**Cost.** One such page for an output that cannot be read.

**The [redesign](../switching.md) brought it back,** and a model-made reading of the deleted tests found that. A restore now pages at a breaker that has read open ever since the start: `TestRestorePagesAtABreakerThatHasBeenOpenSinceANewStateBegan`.
