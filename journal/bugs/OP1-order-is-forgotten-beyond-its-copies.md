# OP1: the order of proposals is forgotten where no copy of it is left

State: partly fixed

Known issue (wrong): A retry can be saved after its agent's later proposal if its host lost its disk, or the agent moved, while no other host that can be reached had a copy of their order, or if it has moved from a convicted host.

It is what the fix of [IM10](IM10-moved-agents-passed-proposal-is-saved.md) leaves, and was seen only in the simulator.

- **No copy.** The disk is lost, or the agent moved from a dead host, before a copy has arrived. That takes up to 100 ms for each link, over a second for older copies if a busy relay sheds their first offers, and as long as the host is cut off. Or all keepers are silent when the next host asks, or they have changed twice since the copies were made, with that host away. In the first case no host knows of the proposal, so its retry looks like a new one.
- **A convicted host.** Its copies are ignored, since an intruder may have signed them.
- **A keeper's full table.** A keeper holds an agent's last 256 unsaved ids, so earlier ones go with the disk.

**Expected failure.** `TestOrderOutlastsADiskThatIsLostBeforeAnyCopyHasLeft`.

**With no copy, no fix is possible.** In one run a cut-off host reads "restore", loses its disk and rejoins. Its agent gives "shed", and retries "restore" without saying its age. In the other the first "restore" was never sent.
Every host has the same disk and gets the same bytes. The first run wants `aborted`, and the second a round. To answer only once a copy is made changes nothing, since the caller gives up and goes on.

**With silent keepers a fix is possible, and was not built.** The host could wait for them for good. Any one may have the only copy, so one dead keeper would then stop all undated ids of an agent that has moved, though a quorum is up.

## Fixed

| Part | Cause | Fix | Test |
| --- | --- | --- | --- |
| A move in the same instant, found by schedule 7718353 | Places are signed up to 50 ms after they come. Those signed after the move were under a manifest in which the agent had left, so they counted for nothing. The old host also answered before it had signed them | It signs as it did while the agent was there, and answers once all are signed | `TestOrderMovesWithAnAgentThatHasOnlyJustProposed` |
| A restart in those 50 ms, and a move at any later time, found by reading | The place was on the disk, and never copied | A start copies those that lack it | The same |
| A host's full table | Of 1,024 unsaved ids of an agent, the oldest was forgotten, and then looked new | It leaves a trace for a day, as a saved id does, and is refused. One date stands for all dated ids before it | `TestPassedProposalIsRefusedHoweverManyOthersAreUnsaved` |

**Our wrong guess** at the first was that the new host had asked too early. That was only half of it.

**A bug of that fix** (WX1) was found by a model-run test on real hosts, and no release had it. A date that was left while the clock ran ahead refused every dated id until that time came. It now bars only those from before the clock was set right: `TestIDsThatWereLeftUnderAFastClockBarNoNewOnes`.

**Cost.** An agent that leaves over 17,000 ids with no date unsaved in one day must date its next: `TestAgentWithTooManyUnsavedIDsMustDateThem`. Its traces then take about 2 MB. To refuse dated ids too would stop a gateway, which leaves one behind at each failed round.
A first build scanned a list of the traces, and took 2 ms for each id on a busy machine.

**Not chosen** for the case of no copy: to place an unknown id by its date. It says nothing of ids with none, or of two in one slot, and after each reboot it would refuse a shed that was dated early and given late.

Schedule 7705626 broke the same check, but its decisions were saved in the order given. The judge had put back a decision whose second try already had the round that saved it. See [changed tests](../changed-tests.md).

**A model-run second reading, at the end of version 8.** The two runs hold for a retry that does not say its age. One lost disk within 100 ms is enough for them, so this is within the faults that are promised.
They do not cover the other cases. A keeper's full table could leave a trace, as the host's own does. A convicted host's copies could count for refusals alone, which risks false refusals and no wrong order. Neither was tried.

**Schedule 77018111** saves a decision out of order. It is not traced, so it may be another bug. `TestScheduleWhoseDecisionIsSavedOutOfOrderKeepsEveryPromise` is expected to fail.
