# XQ2: one member cuts honest links

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A ring of four voters. The faulty one sends bursts of empty packets on the port for bundles through its two neighbours, which are no junctions. One packet of each group of 16 can be passed on.
- **How it shows.** The honest neighbours write frames of up to 449 kB, and the honest opener ends their links for that, several times a second. 5 to 12 of 20 slots have a saved round. There is no proof.
- **What is right.** No honest host writes a frame over `MaxFrame`, and the other three keep voting.
- **Cause.** relay/flush.go `fill` counts `group.Size()` only if `restDue`. `ownHaste` lets a packet of any class on that port press, and on a chain `takePacket` charges no allowance for it. One large packet for an earlier link clears `restDue`, so here the liar has the lowest number.
- **Fix.** A frame's size counts the inclusion proof of every run in it. Only a round's packets press as bundles.
- **Cost.** One look into a map for each relayed packet.
- **Tests.** `TestNoBurstMakesARelayWriteAFrameOverTheLimit`. It needs the whole burst in one event, and the large packet.
