# XG28: hot oil outvoted a close by hand

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** At 50 Hz `hold` won, since the question `cooling` asked for fans.
- **Cause.** The vote took any question with a `propose` table for a shed.
- **Fix.** As for [XG7](XG7-close-by-hand-wins-in-a-sag.md). Only a file that shows no question to shed load still counts all that gateways propose.
- **Cost.** None.
- **Tests.** `TestVoteOnACloseByHandGoesByTheQuestionsThatShedLoad`. The case `hot-oil-outvotes-a-close-by-hand` passes.
