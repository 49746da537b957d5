# FV5: outages were listed in part, or not at all

State: fixed

Found by a model-run test of the console, in Chromium. With a deadline of several periods, a round that decides nothing ends after later ones, and only the newest round was noted.

**Fix.** An overtaken round joins the stretches beside it, or begins one.

**Test.** `TestRoundsThatEndAfterLaterOnesAreInTheIncidents`.

**Cost.** None that is known.
