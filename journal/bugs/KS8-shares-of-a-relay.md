# KS8: a neighbour could claim 16 shares of a link, and any number of an overloaded host's bytes

State: partly fixed

Known issue (Sending messages): On a full link, two colluding relays can take the messages' share.

**Found** by reading, and recorded in [changed-tests.md](../changed-tests.md). The false signatures of this row have an account of their own.

**An overloaded host.** It limited each origin's bulk that it passed on, but not the number of origins, nor what was sent to itself. It now takes at most 16 MiB a second of one neighbour's bulk in all.
In `TestHostShortOfTimeTakesOnlySoMuchBulkOfOneNeighbourWhateverItsOrigins` it took all of 75 MiB before. The rest is still read and hashed before it is dropped, since reading more slowly would delay votes.

**The 16 shares stay.** A link has a turn for each origin behind it, up to 16. A neighbour that makes origins up is convicted at the next hop, so it needs an accomplice behind it, which signs for them.
One turn for each link was tried: the near sender then had 0.49 of a full link beside 7 far ones, where its share is 0.125, and `TestOriginsShareAFullLinkEquallyUpToABoundForOneNeighbour` failed.
To tell true origins from false ones, each relay would have to check a signature of the origin on each packet.
`TestNeighbourGetsNoMoreOfALinkByNamingMoreOrigins` shows the shares. Its origins are true ones, since the link sees no difference.
So the two tests give a relay the same kind of traffic and want opposite shares, and no rule of service can pass both.

**Cost.** An overloaded host drops what one neighbour sends it past 16 MiB a second of bulk, honest or not, and the senders send it again.
