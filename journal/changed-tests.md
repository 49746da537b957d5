# Tests that changed after they failed

A test that its own author loosens after a failure proves little. So each such change in the history was read again, apart from
the work that made it, and where possible the old form was run. A change stood only if it was as strict, or the old test was wrong.

## Made stricter again

| Change | What we found | Now |
| --- | --- | --- |
| 24145e2: the simulator excused a saved slot called empty if any other host's clock had ever jumped | Far too wide: one wrong clock hid the check. Without any excuse, seeds 1 to 48,000 pass | No excuse. A whole quorum of wrong clocks could still mislead a reader, by our reading of the code; docs/rounds.md says so |
| c98aacf: the simulator excused a neighbour's twin alarm about a host whose disk had been full | The alarm is false, though it stays with the neighbours and quarantines nobody. It takes a full disk and a restart with the clock 4 h back | No excuse. The fault is open: of seeds 1 to 6,000, seed 783 fails |
| 75a73cc: a standby's first tally within 500 ms, up from 200 | The old limit was wrong, since voters now wait 200 ms for the acting host. It takes 230 simulated ms | 300 ms |
| f8162fe: on rings, with relays that pass floods and drop the rest, no host needs a route | The old test already failed there before the change. 3 of 25 hosts get no route, and floods still carry their answers | At most 3 are excused. The shortfall is real, and is a limit in docs/routing.md |
| f8162fe: an explanation may list more than the silent relay | It now lists that relay's links too | Only that relay and its links |
| f8162fe: 10 and 4 random attackers, down from 12 and 6, plus an authority's neighbours | Without the neighbours, rings saw no retry at all. The larger counts pass with them | 12 and 6, plus the neighbours |

## Left as they are

| Change | Why it stands |
| --- | --- |
| 24145e2: a certified failure ends a slot's rival rounds in the lab | Unresolved means no outcome, and a certified failure is the whole slot's. The checker infers the certificate from a host other than the opener reporting it |
| 3b5bda3: a twin alarm is owed only where joined hosts meet both faces | That is the definition of `twins.missed`. The checker deals links to faces in the fleet's order. Clones are judged as before |
| 3efc763, 3f86457: the lab's proofs around kills and readmissions | More offences owe a proof, and each proof is judged. Only a retired key's proof need not spread |
| fefa07f: the rolled-back voter's test waits 100 ms | Without the wait the true record arrives, and "saved" is right. With recovery switched off, the test still fails |
| `TestTamperedFloodConvictsAndTheTrueOneArrives` | Both orders of arrival; every proof must verify against the tamperer, and exactly the true payload arrives |
| `TestFloodsWithCorruptNumbersDieOut` | An exact count, a silent minute, and then floods from another host and from the restarted origin |
| The outside check's proxies find callers by netlink | No limit or verdict changed. An unknown caller is refused, which can only cost the mesh |
| 117d837: no outcome is owed where a restarted voter has over a third of the agents | Narrower, but no quorum exists besides that voter, which is a hard limit. Closing there gave two outcomes |
| cb03e73: a paused host's late request counts as the storm's | It was made during the storm |
| 55d9f0d: a host whose clock was hours ahead need not stop its term | It cannot truthfully. Progress only, and a stated limit |

## Left, though they mark a weakness

- 0636a0b split the test of balance after quarantines when its random thirty hosts changed. The first thirty keep the old limits, which we
  confirmed. The second miss both: the busiest relay carried 198 replies before, 319 during and 281 after, against 302 on shortest paths.
  The limits would be 297 and 226, and the narrow cut forces only 216. That case is held to "no worse than shortest paths" alone.
- 3c21cdc removed two tests of flows on slow honest paths, with the change that they came with. The weakness that they showed is open
  again: see [searches](searches.md).
