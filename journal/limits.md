# A second reading of the limits

A model that wrote none of them read each at ce2fd801, and another read the second table at 669465b1. Where a row says "has a fix", the reader did not build or run it.

| ID | Verdict | The reason or the fix |
| --- | --- | --- |
| K10 | has a fix | The gateway can check the voters' signed answer to its own nonce before a close, so that a host which hides a newer order gets a refusal; only withholding, and forgery with a quorum's old keys, stay. |
| K9 | fixed | A tripped feeder counts until a step carries its gateway's signed word. |
| KW6 | tried | Asking the sender's host again was built, and withheld an acknowledged message under one fast clock; with no such host in reach the two runs stand. |
| UA10 | partly fixed | The downtime is now stored and read by the neighbours' clocks too; only clocks that go back together stay. |
| K3 | partly fixed | An order's end is now worked out again when the voters answer; only clocks that are put right before any answer stay. |
| PF7 | has a fix | The two runs concern only orders from before the boot: one in a slot above the newest that a quorum has named since is new by elapsed time, whatever the neighbours' clocks say. |
| PS3 | partly fixed | A new disk now calls no message queued until a neighbour has named its lives; an unnoticed backup stays, and so does a neighbour that missed a life, which a wait for all would end. |
| BS1 | holds | A question can now be marked `local`; without that mark, nothing tells oil from frequency, and the voter already refuses. |
| BG4 | has a fix | The gateway knows that its feeder is off and can tell a proposer; that an agent has one receiver calls for another agent or channel, and is no pair of runs. |
| DP3 | fixed | A trip that waits is now ordered again, and not replaced; the slow answers are K2. |
| K2 | has a fix | The wait comes from each gateway asking every voter, which one flooded statement for each step would end. |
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

A wrong answer that a wait or a refusal would end counts as having a fix, whatever that costs.

| ID | Verdict | The reason or the fix |
| --- | --- | --- |
| K12 | has a fix | A voter that restarts with no voucher can wait for its referees whatever the id's date; rounds then stop after a reboot beside f dead voters, as in RS1. |
| K13 | has a fix | Voters that restarted with no voucher can say `catching up` of earlier slots until each silent voter is heard or revoked; only a tally that all its honest holders have lost stays. |
| OV1 | has a fix | A host can refuse a retry once it has opened a later proposal of that agent, so that nothing waits and nothing is saved out of order. |
| KS3 | has a fix | A voter can refuse any tally that counts a host whose proof it holds, which may cost an honest round at each conviction; only a proof that is still on its way stays. |
| K16 | has a fix | The runs look alike only because ballots go to the opener alone: voters can pass them to each other, and want in the tally all that a quorum lists, at the price of another trip; the opener can still fail the round. |
| KL4 | has a fix | An opener can wait for a quorum of voters to grant it the slot, which [claims.md](claims.md) prices at one more round trip. |
| KH2 | has a fix | A voter can carry its count of elapsed time over a restart, and so promise as far as one that stayed up; only the time that its machine was off stays unknown. |
| KH3 | has a fix | Both runs take one answer if the far slot stays with the old term and its tally is never in force; that is a redesign, whose first attempt failed. |
| KH6 | has a fix | Slots that the old term keeps would give both runs one answer, as for KH3. |
| BO6 | holds | A late contact and a crew's opening read alike, as in K1, and the gateway already refuses. |
| K29 | holds | A new id and one that a liar hides look alike, and the voters already wait. |
| K32 | holds | Nothing shows a quorum that all its clocks are ahead, and the second round is already refused. |
| K33 | holds | An empty disk cannot show that it signed no stop, and the voter already refuses. |
| K34 | holds | A voter that is cut off hears nothing in either run, and `overdue` says that it does not know. |
| K35 | holds | No rule carries a packet where there is no honest path. Its rogue standby is KL4. |
| K36 | holds | One neighbour's word may be a culprit's, and the host already waits. |
| PA2 | holds | A thief of the former voters gives the same bytes, and `unconfirmed` is already a refusal. |
| RS1 | holds | A reboot looks like a restore from before a stop, and the voter already waits. |

An earlier review found these impossible, and they were not argued again: FM3, GV1, GW6, GW7, KH4, KH5, KS7's false shares, KW4, KW8, KW13, QB11 and WA2.
In WA2 the receiver's host now tells the sender's what it has lost, so two losses that are some seconds apart leave a gap. It could hand the payloads back too.
