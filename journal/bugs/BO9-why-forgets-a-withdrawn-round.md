# BO9: `why` knew nothing of a round that the status called failed

State: fixed

Found by CI.

- **How it showed.** The console drew a red bar, and its panel said only that the slot was catching up. `TestAnIdleAuthorityWhoseHostsAreBackIsNotCalledStopped` failed now and then.
- **Cause.** An opener withdraws a round whose motion is not on its disk by the deadline, and keeps only a mark of it. The test also expected an outcome for each round, which such a one never gets.
- **Fix.** `why` says what the mark shows. The test hangs the disk for one round, and goes on until three have been announced. Delays between its steps, tried first, showed nothing.
- **Cost.** None that is known.
- **Tests.** That test.
