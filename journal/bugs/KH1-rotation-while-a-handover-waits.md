# KH1: a host that was rotated during a waiting handover neither opened nor voted

State: fixed

Known from [what-rounds-cannot-have.md](../what-rounds-cannot-have.md), which feared that taking the old key would give its thief a say. It gives none that it lacked: the old key already
endorsed and committed in that term, and calls and replies travel under the present key.

**Fix.** A host opens and votes with its term's key, if it is active and that key is not convicted. `TestRotatedHostOpensAndVotesWhileAHandoverWaits` shows it.

**Cost.** None that is known.
