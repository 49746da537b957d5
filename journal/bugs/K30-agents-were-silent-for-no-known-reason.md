# K30: agents were silent for no known reason

State: open

Known issue (Voting): A round on amounts was twice inconclusive, with agents silent for no known reason.

Found by a model-run review of version 5's manual, journal and tests.

It was seen twice, in [an outside check](../outside-check-5.md). No test shows it, and no fix has been tried.
