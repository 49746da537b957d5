# ID2b: a hold that has moved with its feeder is lost with its gateway's state

State: open

Known issue (wrong): If a feeder changes its authority while it is open by name, run `qmesh open` in the new one. Otherwise a gateway that leaves the old authority and then loses its state may close it as a reserve.

It is the rest of [ID2](ID2-hold-is-lost-with-a-change-of-authority.md), found by reading. The inherited mark is in no tally of the new authority, unless over a third of its gateways have told the desk, and a recap has repeated it. A desk cannot take one gateway's word for it, since voters hold a recap that adds to what they know.

`TestBreakerThatIsOpenByNameStaysSoAtAGatewayThatLosesItsStateAndItsOldAuthority` shows it, as an expected failure.

**The two runs.** A reserve moves while it is open by name, or while it is at rest. Its gateway then loses its state. It and the new authority's voters have the same tallies in both. The first run wants no close in a sag, and the second wants one.
So the mark must reach the new authority while the gateway still has it, and only that gateway can bring it. These were worked out on paper, and none was built.

| Option | Why not |
| --- | --- |
| A new state holds each reserve that has ever moved | All that were merely at rest then miss their sag, after each lost state, for good |
| The desk gives `open` on the gateway's word | It would trip a breaker that a person has just closed, in a dispatcher's name |
| `draft` refuses the move | It may be offline, and the `open` may come after it |
| The desk takes that word for a row that has moved, and voters let a recap add such a mark | It could work. Voters of version 7 would hold every such recap, which leaves unsure gateways so. The desk must also keep the mark while most gateways lack it, and a liar's marks would fill the limit |
