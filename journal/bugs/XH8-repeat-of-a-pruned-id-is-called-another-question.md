# XH8: repeat of a pruned id is called another question

State: open

Known issue (Voting): Repeat of a pruned id is called another question.

Found by a model-run test of version 5, on real hosts.

- **Steps.** With `--archive-keep` under a day, a proposer repeats its own question word for word, after the round is pruned
- **How it shows.** `already_exists`: "used for another question". The manual says to ask under a new id then, which gives the order twice. The same host reads the slot as `saved`
- **What is right.** The round, marked `repeated`
- **Cause, by reading.** `round/propose.go`, `Examine`, takes a pruned round, which has no motion, for another text
- **Tests.** None yet.
