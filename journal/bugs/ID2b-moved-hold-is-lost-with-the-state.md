# ID2b: a hold that has moved with its feeder is lost with its gateway's state

State: partly fixed

Known issue (wrong): If a feeder changes its authority while it is open by name, and its gateway loses its state before a dispatcher's host there has saved the hold, it may close as a reserve. Run `qmesh open` in the new authority.

It is the rest of [ID2](ID2-hold-is-lost-with-a-change-of-authority.md), found by reading. The inherited mark was in no tally of the new authority, unless over a third of its gateways had told the desk, and a recap had repeated it.

**Fix.** The new authority's desk gives a directive `inherited`, which is `open` without the trip. It does so on the closer's word, for a breaker that reads open and whose row the manifests show to have moved.
Voters ask for the rights and the room of an `open`, so a stolen dispatcher gains nothing, and a lying gateway can mark only its own moved feeders.
Tests: `TestHoldThatHasMovedWithItsFeederIsSavedInTheNewAuthority` and `TestInheritedHoldTripsNothingAndOutlastsALostState`. On real hosts it showed [WY3](WY3-inherited-hold-outlasts-a-close.md).
In a model-run second reading, the first failed without the directive or without its guards on version 7 and on the move. The second failed if the board ignores it.
Neither needed the voters' demand for rights and room. `TestInheritedHoldTakesTheRightsAndTheRoomOfAnOpening` now fails without either.

**Cost.** One round for each such feeder. Version 7 does not know the directive, so none is given while such a gateway reports. After a way back, its gateways and desks pass over one that is saved, so such a feeder is closed or opened by name again first.

**What is left.** The state is lost before that round: within seconds of the move, or while no dispatcher's host with the rights and the room is up, or in an upgrade. A moved sparing is not saved so.
`TestBreakerThatIsOpenByNameStaysSoAtAGatewayThatLosesItsStateAndItsOldAuthority` has no desk, and is expected to fail.

**The two runs.** A reserve moves while it is open by name, or while it is at rest. Its gateway then loses its state. It and the new authority's voters have the same tallies in both. The first run wants no close in a sag, and the second wants one.
So the mark must reach the new authority while the gateway still has it, and only that gateway can bring it. These other ways were worked out on paper.

| Option | Why not |
| --- | --- |
| A new state holds each reserve that has ever moved | All that were merely at rest then miss their sag, after each lost state, for good |
| The desk gives `open` on the gateway's word | It would trip a breaker that a person has just closed, in a dispatcher's name |
| `draft` refuses the move | It may be offline, and the `open` may come after it |
| The desk takes that word for a row that has moved, and voters let a recap add such a mark | Voters of version 7 would hold every such recap, which leaves unsure gateways so. The desk must also keep the mark while most gateways lack it, and a liar's marks would fill the limit |

**A model-run second reading refuses the two runs.** They differ in the old authority, whose saved `open` is in only the first. The manifests name that authority, and a host [gives an agent the outcomes](../../spec/api.md) of one that it has left.
So a gateway with a new state could read those for its moved rows, and hold each such reserve until it has. That was not built or tried.
