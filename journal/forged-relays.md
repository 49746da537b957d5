# Catching a relay that changes packets

## Problem

A relay that changes one packet in a thousand must be convicted, also at a cut vertex, within a budget of 12 µs for each
logged message. A relay forwards packets with the previous hop's signed header, its ticket. Checking that signature costs
about 40 µs, and a frame carries a ticket for each group that it draws on.

## Options

1. **Check a secret sample of tickets, and retrace on a complaint.** The starting design. Not built. A sample of 1 in 100
   sees a 1-in-1,000 forger once in 100,000 packets, so it rests on complaints: a protocol of its own, with log look-ups
   at each hop, that an attacker can also flood.
2. **Check every ticket's signature.** Simple and sure.
3. **Stamps.** The previous hop adds a MAC to each group, under a key that it shares with the host two hops on. That
   host checks the MAC, and the signature only if the MAC fails.

2 and 3 were both in commit 75f4202, and 2 was removed in b015951. `BenchmarkHop`, with real keys and no sockets, on one
core of a shared AMD EPYC; median of three, in µs for one packet at one host:

| Packets a second through the hub | Every signature | Stamps |
| --- | --- | --- |
| 1,000 | 9.8 | 6.1 |
| 5,000 | 3.1 | 2.0 |
| 40,000 | 2.9 | 1.2 |

Only three of the five hosts on each path get tickets there, so longer paths gain more. Both catch the first forged
packet. We kept stamps.

## Why stamps frame nobody

Call the three hosts P, R and N.

- A stamp never convicts. Only R's signature over a ticket that is not genuine does, and R issues tickets only from
  frames whose signature it has checked. So frame signatures cannot be lazy, and they are now the relay's largest cost:
  9% of all host CPU in a profile of `message-load` on 118 hosts.
- P can spoil stamps. N then pays for signatures, out of R's share of checks: option 2's cost, for that link.
- N can make stamps for itself, and so fools only itself.
- P and R together can forge anything, with or without stamps.
- R can pass a good stamp with a damaged ticket. The packets are then truly P's, and a witness's replay convicts R.

## One tree for everything

Each leaf of a block names its own receiver and purpose, and nodes hash their children in sorted order. So a ticket, a
receipt and a proof are all the same thing: a header, a leaf and a list of hashes. One function judges a leaf for the
receiver, the witness and the offline check, which cannot then disagree. Proofs in the tests have 284 to 527 bytes, and
the one from the largest frame is under 3,000.

## A wrong guess: replays

We first kept each link's recent packet hashes in a table of 8,192 slots, where a new hash pushes out an old one. We
reasoned that only very old packets would slip through. The first run of the intruder's `replay` delivered 190 votes of
150. Two packets that share a slot push each other out for ever, and an attacker could pick such a pair and send it at
link speed, in the victim's share.

Now two generations of hashes are kept exactly, and anything whose ticket is as old as a forgotten generation is
dropped. That needs the ticket's height to be authentic, so the stamp covers it. The state outlasts connections, as does
a neighbour's share of checks, because the attacker can reset its link.
