# XQ1: searches silence an opener

State: open

Known issue (Dealing with an intruder): Searches silence an opener.

Found by a model-run test of version 5, on real hosts.

- **Steps.** The manifest has 500 hosts. Four honest voters are all linked. Twenty faulty hosts, which neither vote nor relay, each flood two small searches a second for the opener, with a sound `CallAskTerms`.
- **How it shows.** At most 2 of about 19 rounds are saved. Eight such hosts cost over half (one run). The opener is idle, and there is no proof.
- **What is right.** All are saved.
- **Cause, by reading.** route/search.go `Reply` floods each answer, and `floodsAnswer` limits them only for each asker. They spend the opener's own allowance for a round's floods, which is 10 a second from 500 hosts on (relay/allowance.go `source`). `Relay.Cast` then refuses its motions and tallies.
- **Tests.** None yet.
