# FV6: a dead confined host was said to carry traffic

State: fixed

Found by a model-run test of the console, in Chromium. A host has one state, the gravest, which hid that it was down.

**Fix.** Its view has `down` beside the state. The console, the concerns and the metrics count it as down too.

**Test.** `TestAnOpenPanelFollowsTheHostsAroundIt`.

**Cost.** None that is known.
