# XV5: a feeder counted as on before it had closed

State: fixed

Found by a model-run test of the console, in a browser.

- **How it showed.** In a restore the MW off fell to 0 and rose to 18.6 again, with no breaker closed.
- **Cause.** A feeder left the total at its release.
- **Fix.** It counts until it is seen closed.
- **Tests.** `TestFeederCountsAsOffUntilItIsSeenClosed`. It fails without the fix.
