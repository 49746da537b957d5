# XV8: the console said that a lapsed order rotates

State: fixed

Found by a model-run test of the console, in a browser.

- **How it showed.** "The order has lapsed. Rotating every 15 s."
- **Cause.** The panel printed the order's turn whatever its state.
- **Fix.** It leaves that out of an order that has lapsed or stalled.
- **Tests.** `TestSheddingPanelClaimsNoMoreThanIsKnown`. It fails without the fix.
