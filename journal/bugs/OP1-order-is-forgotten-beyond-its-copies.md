# OP1: the order of proposals is forgotten where no copy of it is left

State: open

Known issue (wrong): A retry can be saved after its agent's later proposal if that agent has since left 1,024 other ids unsaved, if its host lost its disk while it could not reach the other voters, or if it has moved from a convicted host or just as it proposed.

It is what the fix of [IM10](IM10-moved-agents-passed-proposal-is-saved.md) leaves, and was seen only in the simulator.

- **No copy.** The disk is lost, or the agent moved from a dead host, before a copy has arrived. That takes up to 100 ms for each link, over a second for older copies if a busy relay sheds their first offers, and as long as the host is cut off. Or all keepers are silent when the next host asks. In the first case no host knows of the proposal, so its retry looks like a new one.
- **A convicted host.** Its copies are ignored, since an intruder may have signed them.
- **A full table.** A host remembers 1,024 unsaved ids of an agent, and a keeper 256. To refuse new ids instead would in time stop a gateway, which leaves one behind at each failed round. Untried: to refuse all ids that are dated before the last that was forgotten.
- **A move in the same instant.** Schedule 7718353 shows it. The old host takes two proposals 2 ms after the manifest that moves their agent is signed, and refuses both a second later. Retried at the new host in the other order, they are saved in that order. We suppose that the new host had asked the keepers already. This case has no expected failure of its own yet.

Schedule 7705626 breaks the same check, but its decisions were saved in the order given. By our reading the judge ranks one anew whose named slot had already given way to a second try. That is not mended.

**Expected failures.** `TestOrderOutlastsADiskThatIsLostBeforeAnyCopyHasLeft` and `TestPassedProposalIsRefusedHoweverManyOthersAreUnsaved`.
