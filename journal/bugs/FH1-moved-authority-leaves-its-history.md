# FH1: an authority that moves leaves its history behind

State: fixed

Found by model-run tests of rounds, of the client record and of the operator's tools. New voters copied nothing, said that they were whole, and saved old ids again. The tallies went with the old hosts.

**Cause.** Nothing recorded what a host owed. It compared with any three peers, an empty new voter's page counted like any other, and a few missed requests ended the pass.

**Fix.** Each host stores its *custody* of an authority: whether its disk has made up for what it may have lost, and for which term it holds all earlier outcomes and ids (`history/debt.go`).
Each page carries its sender's custody. A comparison (`comparison.go`) ends only when the answers meet every quorum of each term that held the slots, or a quorum of a later term has custody of them (`enough.go`).
The old term's hosts seal its slots before they list them. Until a host has the recent ids it signs no readiness, and puts an opener's calls off. The sample of sources and `wholeUpTo` are gone.

There are two levels. To vote, the answers must meet every quorum in a host that has lost nothing. To be whole they must be a quorum of such hosts, which also allows for liars.
With one level, a new disk would either stop an electorate of four while one voter is dead, or call itself whole on a liar's word.

Time ends no comparison. It is a further condition in two cases: an electorate that knows of no tally waits 2 s for absent voters before its first round, and so does a forced term for the old voters.

`publish` refuses to retire a quorum of a term, or a keeper of pruned rounds, until hosts that stay say that they hold that history (`lastcopies.go`). A manifest now tells a revocation from a retirement, since that must never wait.

**Tests.** `history/lastcopies_test.go`, and `history/custody_test.go`: `TestNewVotersTakeNoOtherNewVotersWordForTheHistory`, `TestHeirsAnswerForATermWhoseHostsAreGone`, and `TestEarlierReleasesDiskVotesAtOnceAndFetchesWhatItLacks` for the upgrade.

**Cost.** Pages, greetings and lists of ids have new fields. A start asks a quorum of each electorate where it asked three voters: 20 requests a second in the background, so a host in 15 electorates of 300 is whole after about 150 s (worked out, not measured). After a change that keeps most voters it asks eight times more slowly, since all compare at once: at full speed that made messages expire on thin links.
A new disk sits out until it has a day's ids. With one of four voters dead it votes, but stays "still copying" until that voter returns or is revoked. If all old voters are cut off between their stop and the new term's first slot, the new term waits.

**Wrong guesses.** Holding the opener back until it had the old term's last round lost the first moments of each new term, in 6 of 4,000 schedules; the voters' refusal is enough. A new disk behind relays that drop all but floods took over 8 s to hear a quorum,
so it now repeats its requests early, and then floods them. Counting only hosts that are already whole deadlocks a new network, in which every disk is new.
