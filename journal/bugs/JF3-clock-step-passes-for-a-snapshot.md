# JF3: a clock that was set made hosts restart, as if from a snapshot

State: limit

Known issue (Recovering and upgrading): A host whose clock is set forward while it is cut off restarts once, unless all its neighbours show that it has missed no time.

Found by a model-run test on real hosts.

- **How it showed.** Four hosts were set forward by 90 s after their boot. At the next outage of 7 s, with one of them off, the other three restarted and gave up their vouchers. A shed took 10 s, and takes 1 s now.
- **Cause.** The guard against [K17](K17-resumed-snapshot-is-quarantined.md) noted a neighbour's wall clock only in a greeting. Any step since then passed for time that this host had missed.
- **Fix.** A host follows the time since each neighbour's boot, which nobody can set, and which outlasts a restart of its service (`link/clocks.go`). The wall clock counts only across a boot, at a first meeting, or if the neighbour keeps its reminder back. Both are read again every 10 s on the live link, which also covers drift.
- **The host's own step** still raises a doubt, since a resumed machine's clock is set too. A live link settles it, as before. With none, it is settled if every neighbour shows a known block or no missed time.

| Option | Result |
| --- | --- |
| Only read the wall clock again on the live link | Not built. It would pass the first case, but a time server often comes back with the carrier, so the step falls into the outage |
| Never doubt for a step of the host's own clock | Not built. After a resume, rebooted neighbours and the host's own clock may be the only signs |
| One neighbour's word clears the step | Not built. One liar could then get a resumed host to link while the honest neighbours are away, which it cannot today |
| Two neighbours' word, or all | Built, and taken out again. Two liars could then have an honest host quarantined, where version 6 restarts it. A needless restart costs only seconds |
| All neighbours' word | Taken |

- **K17 gains** one case: neighbours whose wall clocks were set back no longer hide a snapshot. A host all of whose neighbours lie can be deceived, as it could by their old blocks before.
- **What stays.** A step in an outage, with one neighbour dead, is byte for byte a snapshot among liars. So does a step before the first link. And a neighbour whose wall clock has gained across its boot, or is ahead at a late first meeting, still restarts a host that has no other link.
- **Cost.** A question of 5 bytes and an answer of about 25, each way on each link every 10 s. The question takes the place of a heartbeat.
- **Tests.** `TestClockThatIsSetIsNoSignOfASnapshot` and `TestMissedTimeIsASignOfASnapshotWhateverTheClocksWereSetTo`, whose lone neighbour is what stays. No real machine was resumed.
