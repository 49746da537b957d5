# A second reading of the limits

A model that wrote none of them read each at ce2fd801. No fix below was built or run.

| ID | Verdict | The reason or the fix |
| --- | --- | --- |
| K10 | has a fix | The gateway can check the voters' signed answer to its own nonce before a close, so that a host which hides a newer order gets a refusal; only withholding, and forgery with a quorum's old keys, stay. |
| K9 | has a fix | Voters that see no sag can refuse a step that only withdraws, since a true release passes then, which restores version 5's bound outside sags; blocked closes and withdrawals in a sag stay. |
| KW6 | has a fix | A receiver's host whose own clock calls a message expired can ask the sender's host for it again, as it does at an even split, so that slow neighbours alone make nothing late; its own slow clock among them stays. |
| UA10 | has a fix | The downtime is only in memory, so a second restart forgets it though every clock is right, and storing it ends that form; a slow clock or a backup stays. |
| K3 | has a fix | The two runs differ once the voters answer, so an order that was seen earlier can have its end worked out again then; only clocks that are put right before any answer stay. |
| PF7 | has a fix | The two runs concern only orders from before the boot: one in a slot above the newest that a quorum has named since is new by elapsed time, whatever the neighbours' clocks say. |
| PS3 | has a fix | A host knows that its store began empty, so it can refuse messages for other hosts until it has met a neighbour, at no cost to a plain start; an unnoticed backup stays. |
| BS1 | has a fix | The two runs differ in what the operator knows, so a setting can mark a question as local, with today's rule as the default. |
| BG4 | has a fix | The gateway knows that its feeder is off and can tell a proposer; that an agent has one receiver calls for another agent or channel, and is no pair of runs. |
| DP3 | has a fix | The wait comes from each gateway asking every voter, which one flooded statement for each step would end. |
| K2 | has a fix | Its cause is that of DP3, and only a run that was starved on purpose was traced to a lack of CPU. |
| K11 | has a fix | DNP3 has secure authentication, so this is a feature that was not built, with no two runs and no test. |
| BC4 | holds | A boot and a booted image have the same disk, and to serve both would revive a replaced credential. |
| BS3 | holds | A lost pulse and a stuck contact read alike, and the gateway already takes the refusal. |
| BS4 | holds | A restored backup does not show that it has lost a pulse, so a refusal would have to stop sound sheds too. |
| DP1a | holds | The unknown slot may hold a restore, and the gateway already waits. |
| FG18 | holds | Nothing that the hosts have measures a blackout of all, and the refusal is the safe answer. |
| FM4 | holds | A bounded cursor cannot name every pattern of gaps, and the receipt says that the message may have arrived. |
| FQ10 | holds | Nothing orders two starts that no host has seen both of, and halting both would still halt the newer. |
| FR5 | holds | A thief's tally has the bytes of the true one, and "cannot judge" is already a refusal. |
| K1 | holds | A slow breaker and a crew's opening give the same readings. |
| K5 | holds | Only the operator knows that two files mean one breaker, and there is a setting to say so. |
| K6 | holds | One voter's true hold and one liar's are the same tally. |
| K8 | holds | No point shows a crew that has set no lockout. |
| K14 | holds | It takes a quorum's keys, which is more than any promise allows. |
| K17 | holds | A snapshot with its own clock and a lying neighbour looks like a link that has come back. |
| K20 | holds | An answer that is withheld looks like one on a full link, which must convict nobody. |
| K24 | holds | A receiver with no cursor makes the same calls whether or not it has acted. |
| K26 | holds | Full relays look like ones that delay on purpose, and an attack must leave no slot out. |
| K40 | holds | The old build cannot read the new store, so going back would lose confirmed data. |
| KH4c | holds | The two runs stand for a bare quorum's commitments, though nothing shows that a round to which all have committed needs the fourth trip. |
| KL6 | holds | A voter behind droppers is promised that its reply arrives, and nobody knows beforehand that no quorum will come. |
| KS2 | holds | A proof that comes after the rotation may be a thief's, and must not quarantine an honest successor. |
| KS7, forks | holds | Only a sync before each frame would outlast the witness's crash. The escape when both witnesses restart had no such argument, and storing the chain has since ended it. |
| PB3 | holds | A quorum's folders from before their first start are a new mesh with one silent voter, which must work. |
| QC7 | holds | A host that is cut off cannot know of a second signed manifest, and must take a revocation. |
| QE3 | holds | A wait for witnesses after every power cut would stop messages on an honest path. |
| QE7 | holds | A backup and a start that had lost its number leave the same disk and tickets. |
| RA2 | holds | A dead opener looks like one that is cut off, and a bounded cursor cannot list every failure. |
| RH2 | holds | Only the overridden voters know what they saved, and the list already says so. |
| SC4 | holds | The old library confirms the same bytes in both runs, and the receipt is true. |
| SC5 | holds | A host cannot tell which leg was slow, and a wait was tried and lost later messages. |
| TM1 | holds | A message that never left and one that was consumed and forgotten leave the same disks, and the gap is marked. |
| TO1 | holds | Hosts that refused a convicted key's rotation could be split by any thief of an old key. |
| UH7 | holds | It takes more hosts than the voters tolerate, and a wait would let a thief block his own revocation. |
| YM1 | holds | A receiver that does not name what it holds sends the same as one that holds nothing. |

An earlier review found these impossible, and they were not argued again: FM3, GV1, GW6, GW7, KH4, KH5, KS7's false shares, KW4, KW8, KW13, QB11 and WA2.
WA2's account adds that the receiver's host does not refill the sender's. That could be built, and would leave only two losses that are close together.
