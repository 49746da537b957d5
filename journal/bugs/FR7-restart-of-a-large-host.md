# FR7: a clean restart of a host with over a third of the agents stops archiving

State: fixed

Found by a model-run test of rounds. Idle slots that had read `empty` read `catching up` for good.

**Cause.** A reader discounts one restarted voter, whose disk may be old, and no quorum can do without such a host.

**Fix.** The pledges of all the voters are enough. The restarted host gives its own only after it has compared its history with the others'.
A wrong `empty` then takes that host's lost disk and liars that hide the tally. Those are over a third of the electorate, where nothing is promised.

**Test.** `TestIdleSlotsReadEmptyAfterARestartOfALargeHost`.

**Cost.** None that is known.
