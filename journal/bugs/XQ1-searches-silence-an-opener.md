# XQ1: searches silence an opener

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** The manifest has 500 hosts. Four honest voters are all linked. Twenty faulty hosts, which neither vote nor relay, each flood two small searches a second for the opener, with a sound `CallAskTerms`.
- **How it shows.** At most 2 of about 19 rounds are saved. Eight such hosts cost over half (one run). The opener is idle, and there is no proof.
- **What is right.** All are saved.
- **Cause.** route/search.go `Reply` floods each answer, and `floodsAnswer` limits them only for each asker. They spend the opener's own allowance for a round's floods, which is 10 a second from 500 hosts on (relay/allowance.go `source`). `Relay.Cast` then refuses its motions and tallies.
- **Fix.** Answers have a port and an allowance of their own, whatever their class. The host shares that among the askers, and serves first the one that has had least (`route/answer.go`).
- **Cost.** A host floods at most 4 answers or 8 KiB a second. Each answer still goes back along the search's trail at once.
- **Tests.** `TestAnswersToSearchesSpendNothingThatAHostsOwnFloodsNeed` and `TestGreedyAskersLeaveAModestOneItsFloodedAnswer`. The first must run on the real relay: the stand-in network has no allowances, and passed it unfixed.
