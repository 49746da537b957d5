# PC1: a gateway that was cut off closed a breaker 12 s after a newer "open" was saved

State: fixed

Found by a model-run test of the gateway, on real hosts. The close had waited for its device, and was held back at first. It then left on no voter's word.

**Cause.** Three things passed for news from the voters. A read that heard nobody for 6 s said `open`. The actuator took its second listing however long that had lasted.
And a host says `open` of a round that it has heard begin, without asking anybody, until the deadline.

**Fix.** A slot with no known round reads `open` only on a quorum's word. `Current` fails if the listing took over a second and over half of a deadline. A round that has been open for over a second
counts as unknown, unless a later slot shows that the host is in touch.

**Tests.** `TestHostThatIsCutOffDoesNotSayThatASlotIsStillOpen`, and two cases of `TestNoOldOrderPassesForANewOne`.

**Cost.** A close that is over a second old waits for a slow round that is under way.

**Rejected.** Counting every open round as unknown would hold closes back for good where slow rounds overlap. So a host that was cut off just while a round was saved, and is back, may learn of it only at its deadline.
