# XG7: a close by hand won at 48.8 Hz

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The files had no `propose` table for `shed`, and every gateway voted `close`.
- **Cause.** The vote looked only at questions with that table. Steps had another test for a sag.
- **Fix.** Both use one test, on the questions that shed load. The breaker's gateway [asks its own meter](../closes.md#the-gateways-own-meter) too.
- **Cost.** None.
- **Tests.** `TestVoteOnACloseByHandGoesByTheQuestionsThatShedLoad`. The case `close-by-hand-wins-in-a-sag` passes.
