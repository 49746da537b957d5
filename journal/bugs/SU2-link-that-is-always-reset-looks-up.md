# SU2: a link whose every connection was reset at once was never reported as down

State: fixed

Found by CI, where the dashboard's panel of links stayed empty. That test had passed only when another outage showed there in passing.

**Cause.** A link counts as lost after two seconds with no connection. Each new connection cleared that count, and hosts redial within 0.8 s.

**Fix.** A connection clears it only if the last one brought a frame, or once it brings one itself.

**Test.** `TestLinkWhoseEveryConnectionIsResetAtOnceIsDownForAsLongAsThatLasts`. Without the fix it is down in 0 of 30 scrapes.
