# What one faulty host could do between the parts

The agreement, terms, history, claims and small replies were rewritten side by side. Each had its own attacks in the tests. Then the whole was read once more, asking what a single
opener, voter or stolen key gains where one part trusts another. Every row was first shown by a test that failed. They are in `vote/round/hostile*_test.go`, unless another place is named.

| One faulty host could | Because | The rule now |
| --- | --- | --- |
| Have `Decide` return its own text as the proposer's (`client`) | `Decide` knew its round by slot and id, and a rival can win the slot under the same id | Body, options and kind must match too |
| Keep a new term from ever beginning | Voters signed only rising starts | [No start below the first](term-boundaries.md) |
| Keep a slot overdue for ever | Its "I have restarted" counted towards a quorum of replies, and 100 ms later the closer began another recovery | A closer recovers twice only if it has no quorum otherwise |
| Equivocate, or forge ballots, with no proof | A proof needs the term to be no newer than the statement's manifest, and nobody asked that of the statement | What cannot convict does not count |
| Make voters refuse an honest motion in the opener's own slot | A made-up tally in a past slot held the id | Only a tally that the voter may have endorsed holds it |
| Get one id endorsed in two slots | The index holds one slot an id, and a decoy took it | Voters look at their open slots too |
| Fail a slot of 1970 | Any past slot could be taken up. An archive starts at the oldest outcome, and surveys 512 slots at a time | None from over a day before the first manifest |
| Put false proofs in the queue of a voter's own findings | A rival of a decided round was compared before it was verified | It is verified first, at the sender's cost |
| Cause 53,504 searches of the store in 2 s | Handovers that proved to be no news were free | They are charged before they are looked up, as are old slots and old manifests |
| With an ended term's keys, store a cession for any slot | Only voters asked whether a slot may be ceded | Whoever keeps a cession asks too |
| With those keys, keep closers off a slot | Closers wait while a record is checked, and one with true signatures cost its sender nothing | A record that is not kept is charged |

One guess was wrong. A stream of made-up rounds should have starved a true overdue slot, since closers take the lowest slots first. At 33 to 330 a second, the true one still closed
about 3 s after its deadline. The test stays, and nothing was changed.

## An id that a rival knows

A rogue opener that knows an id can still use it up: it saves other text under it, or keeps opening it in its own slots. That cannot be prevented while an id is saved only once.
Its round is, byte for byte, the one that an honest standby opens for a proposer who has moved there, and every other host must then refuse the id. Keying ids by their text would stop
the first way and not the second, and would let one id stand for two decisions. So the promise is narrower: the proposer is told, is never given the other text, and gets a new id saved.

## Not done

A reader's word that all voters are up makes a restarted voter renounce the slots that it may have forgotten. A false word, just after over a third of the voters lost power within a round, might leave a slot
that can neither be saved nor failed. It would give no wrong answer. We have no test that shows it.

A false signature on a round of the present slot costs a voter one Ed25519 check, and is charged to no budget. Only the sender's share of its links bounds that.
