# XH8: repeat of a pruned id is called another question

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** With `--archive-keep` under a day, a proposer repeats its own question word for word, after the round is pruned
- **How it shows.** `already_exists`: "used for another question". The manual says to ask under a new id then, which gives the order twice. The same host reads the slot as `saved`
- **What is right.** The round, marked `repeated`
- **Cause.** `round/propose.go`, `Examine`, takes a pruned round, which has no motion, for another text
- **Fix.** The proposal waits while its host reads the round from the archivers, and then compares the texts (`round/prunedid.go`). Where no archiver has it, the answer is `failed_precondition`, and names the slot to look up.
- **Tests.** `TestRepeatOfAPrunedRoundsQuestionGetsThatRoundFromTheArchivers`.
