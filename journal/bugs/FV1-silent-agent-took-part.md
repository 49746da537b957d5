# FV1: a silent agent was said to have taken part

State: fixed

Found by a model-run test of the console, in Chromium. Its host had answered the opener, and its ballot was not in the tally.

**Fix.** `why` says that the hosts answered, that the tally does not show whether their agents voted, and names those.

**Test.** `TestAnAgentWhoseBallotTheTallyLacksIsNamedAndNotSaidToHaveTakenPart`.

**Cost.** None that is known.
