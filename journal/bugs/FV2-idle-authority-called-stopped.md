# FV2: an idle, healthy authority was called stopped

State: fixed

Found by a model-run test of the console, in Chromium. One motion's retries in an outage passed for a habit, and three failed rounds meant "stopped" until the next round.

**Fix.** Retries show no pace, and a summary marks them. Failed rounds from before a voter came back are a concern, and no stop.

**Tests.** `TestOneMotionsRetriesShowNoPace`, `TestAnIdleAuthorityWhoseHostsAreBackIsNotCalledStopped`.

**Wrong guess.** Counting only saved rounds missed a regular proposer that stopped during an outage.

**Cost.** None that is known.
