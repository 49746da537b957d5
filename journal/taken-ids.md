# A host that keeps an id taken

**Problem.** A host never opens an id of which another round may be saved. A rogue opener reads an id in a motion, and makes up past rounds under
it, one after another. In a test the proposer waited for 30 slots, and nobody was told. Real rounds that are never finished do the same.

| Option | Verdict |
| --- | --- |
| An id belongs to one host | Breaks failing over, and several proposers of one id, which the manual promises |
| Ignore rounds first heard after their deadline | The rogue uses present slots |
| Open beside the other round, and let voters keep an id from being saved twice | The rogue gets a third of them to endorse its tally just before each of our slots, and they must then refuse ours |
| Refuse at the other host's first or second round | Two honest proposers of one id both try again after a failure, and the slower would be refused |
| **Refuse at the same host's third, or at a round that later ones have long passed** | Chosen |

These were reasoned out, and only the last was built. The second condition is for a slot of a term whose voters are gone, which never closes.

The rogue can always take the id, by saving other text under it. So the most that can be had is that the proposer knows, and knows whom to suspect.
An honest host that fails twice under one id is named too, so the message accuses nobody.

## Claims of a replaced key

A claim replaces an older one by its incarnation's number, which its sender chooses. A huge one outlived the key, and the cleaned host got 0 of 40 slots. Debts for
false certificates did the same. All that `round` holds by host now goes when the key does, and the host gets 20 of 40.
