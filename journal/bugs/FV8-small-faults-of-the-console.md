# FV8: five small faults of the console

State: fixed

Found by a model-run test of the console, in Chromium. **Fixes.** Another network at the same address gets its own map. History says since when it lists outages. A download is offered only for a certified outcome. A no-break space in an id is shown as it is. A huge credential is refused like any wrong one.

**Kept.** A quote within an id is still shown with a backslash. Without it, an id could end its own quotation and forge the rest of a finding.

**Tests.** `TestTheConsoleOutlastsAHugeCredentialAndAnotherNetworkAtItsAddress`, `TestAnIdleAuthorityWhoseHostsAreBackIsNotCalledStopped`.

**Cost.** None that is known.
