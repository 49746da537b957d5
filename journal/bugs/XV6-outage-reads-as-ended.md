# XV6: a lasting outage read as ended

State: fixed

Found by a model-run test of the console.

- **How it showed.** After 25 min the history said "for 3 min".
- **Cause.** An outage ended at its last round.
- **Fix.** One that no round has followed says that nothing has been decided since. It still begins with the first round that failed.
- **Cost.** None that is known.
- **Tests.** `TestAnIdleAuthorityWhoseHostsAreBackIsNotCalledStopped`. It fails without the fix.
