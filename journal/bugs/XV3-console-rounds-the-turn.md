# XV3: the console rounded the length of a turn

State: fixed

Found by a model-run test of the console, in a browser.

- **How it showed.** Turns of 150 minutes read "every 3 h".
- **Cause.** The panel used the form that is meant for ages.
- **Fix.** It gives hours, minutes and seconds.
- **Tests.** `TestSheddingPanelClaimsNoMoreThanIsKnown`. It fails without the fix.
