# QC7: the way back from two branches lost saved tallies

State: limit

Known issue (Changing the network): Two copies of the office can sign two manifests with one number, which splits the mesh until you leave one branch.

Found by a model-run test of the operator's tools, on real hosts.

**How it showed.** All of an authority's voters were on a branch that had added an agent. Each had to give up its `data/`, and could not copy from those that had yet to leave. A tally from before the fork read `empty`, and its id was saved again.

**Cause.** The whole store was refused for a difference that changed only the meaning of messages.

**Fix.** A host keeps its rounds. It drops its messages, and the command wants `--drop-messages` for that. It also refuses on a running host, and to bring back an agent that only the left branch had retired.
If the left branch has changed a term, the host deletes only what rests on that term: its rounds, certificates and marks, and the stop in its favour. For that it keeps each term's certificate of boundaries.
It remembers the ids and what was pruned. It deletes no tally until the command has found it in a verified archive.

**Test.** `history/branch_test.go`, `TestVotersKeepTheirTalliesWhenTheyLeaveABranchThatChangedARule`, `TestTallyOfATermOnAnotherBranchIsNeitherReadNorDeleted`,
`TestVotersKeepTheirTalliesWhenTheyLeaveABranchThatAddedAnAgent` and `TestNoBranchIsLeftThatAloneHasRetiredAnAgent`.

**Cost.** Two more options, and one stored certificate for each term. Voters that leave a term which had begun must all be up before they vote again.

**What that left.** A tally that the left branch's own term saved is only in its archive, and its slot reads `empty` on the kept branch. No host there can call it saved: the kept manifests name no such electorate,
and if both branches have voted, the slot may have a tally on each.

**Tried.** Hosts that had left withheld their pledge of each slot that the left term had saved, and called it stranded. The slot then read `catching up`. But only those hosts called it stranded: on any other it was a plain `catching up`,
at which `qmesh archive` stops. With the four voters' disks replaced one by one, it became `unused` after the third and `empty` after the fourth. So it put the wrong answer off, at the price of a stuck archive, and was not kept.
The kept branch would need a certificate of those slots.

A voter that never held its term's own certificate must still give up `data/`. Without one, the voters would begin that term again at a later slot, and void its tallies.

**Second fix.** The kept branch now has that certificate: `draft --left` names an end for each left term, and no host leaves before it has one that covers the archive. Those slots count as lost history, so they never read `empty`. The tallies themselves are in the archive that `--leave-branch` demands. `sign` refuses the second manifest in the first place.

**Tests.** `TestSlotThatALeftTermSavedDoesNotReadEmpty`, `TestBranchIsLeftOnlyOnceTheKeptOneNamesAllSlotsThatItsTermsMayHaveUsed`, `TestOfficeThatHasLeftABranchDraftsItsEnds`.

**Cost.** An end begins an hour before its manifest's date, since a signer's clock may be that far ahead. Unused slots in it are not called empty either.

**Why the split stays.** A host that is cut off is handed a manifest with enough true signatures. In one run it is the only one of its number, and in another the operators have signed a second for the other side.
The host sees the same. It must take the first, which may be the revocation that lets it go on, and should refuse the second. Only the signers can tell, and `sign` refuses unless its key was copied without its record.

`TestHostsAgreeOnManifestsThatWereSignedApart` is expected to fail, and `TestHostsAgreeOnManifestsThatWereSignedInTurn` is its control.
