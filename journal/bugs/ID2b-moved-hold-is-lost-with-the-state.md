# ID2b: a hold that has moved with its feeder is lost with its gateway's state

State: open

Known issue (wrong): If a feeder changes its authority while it is open by name, run `qmesh open` in the new one. Otherwise a gateway that leaves the old authority and then loses its state may close it as a reserve.

It is the rest of [ID2](ID2-hold-is-lost-with-a-change-of-authority.md), found by reading. The inherited mark is in no tally of the new authority, unless over a third of its gateways have told the desk, and a recap has repeated it. A desk cannot take one gateway's word for it, since voters hold a recap that adds to what they know.

`TestBreakerThatIsOpenByNameStaysSoAtAGatewayThatLosesItsStateAndItsOldAuthority` shows it, as an expected failure.
