# XG32: other propose threshold ignores a shed in silence

State: open

Known issue (Switching): Other propose threshold ignores a shed in silence.

Found by a model-run test of version 5, on real hosts.

- **Steps.** One file has another threshold in `propose`, against the manual's advice. The fleet orders `stage1`
- **How it shows.** No trip and no page. The digests agree
- **What is right.** A trip, or a page
- **Cause, by reading.** `purpose.go` `mayOrder` drops the order. `orders.go` `noteStray` and `question.go` `terms` leave out `propose`
- **Tests.** None yet.
