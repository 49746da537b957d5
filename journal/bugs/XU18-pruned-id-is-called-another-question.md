# XU18: pruned id is called another question

State: open

Known issue (Recovering and upgrading): Pruned id is called another question.

Found by a model-run test of version 5, on real hosts.

- **Steps.** With `--archive-keep` under a day, propose the very same dated motion again after its round is pruned
- **How it shows.** `already_exists`, "used for another question", though that host reads the slot as saved. For that answer the manual says to use a new id, which gives the order twice
- **What is right.** Its round, marked `repeated`
- **Cause, by reading.** `round/propose.go` `Examine` takes `earlier.Motion == nil` for another question, and asks no archiver
- **Tests.** None yet.
