# FV7: the panel of a host that was ok did not refresh

State: fixed

Found by a model-run test of the console, in Chromium. The console read it once, since a status leaves such hosts out.

**Fix.** It reads it again whenever the manifest or the troubled hosts change.

**Test.** `TestAnOpenPanelFollowsTheHostsAroundIt`.

**Cost.** None that is known.
