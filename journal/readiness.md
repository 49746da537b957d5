# Ready has to include the wait after a restart

A rolling upgrade stops the next host as soon as the last says that it is ready. The first check asked for a finished
catch-up, a connected neighbour, a working disk and no proof against the host. But a restarted host also stays out of every
slot that its last incarnation may have voted in. For a slot or two it said "able to vote" and gave no ballot, so an upgrade
could take two voters out of one round. This was found by reading the upgrade procedure beside the lease.

Readiness now asks the round core whether the present slot is barred. The test restarts a host whose vote the next round
needs, and proposes as soon as it is ready.

The first version of that test passed with the check taken out. Its slots were 50 ms, so the lease was over before the
host had caught up. With slots of 1 s it fails without the check, and passes with it. Three other faults planted by hand
were caught at once: proposing again after `overdue`, opening a proposal whose caller had left, and pruning past a slot
that the archive lacks.

Readiness does not prove a path to a quorum. That would need probes from 800 idle hosts. `qmesh status` shows the age of
each authority's last round instead, and [neighbours' reports](watching.md) say who is down.
