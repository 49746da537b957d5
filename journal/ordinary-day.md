# Why an ordinary day cost as much as an attack

**Problem.** With unaligned openings, agents that think for up to 450 ms and a few dead hosts, 800 hosts used 0.170 core each, against 0.12 when calm.

**How we knew the cause.** We played each trait by itself: 300 hosts, 12 authorities of 110 voters, one seed. Figures are the priced work of the mean host.

| | ms a period |
| --- | --: |
| Calm | 47 |
| Agents think | 49 |
| Openings are unaligned | 52 |
| Both | 50 |
| Both, 10 s after five hosts died | 56 to 63 |
| The same, with the rules below | 51 to 55 |

So the dead were the cause, in three ways.

| What happened | Rule | Test |
| --- | --- | --- |
| A close vote waited 1.3 s for them, and listed them three times. No timeout then fitted, so its last two steps were flooded | It does not wait for a host that is reported lost, and missed a round of the last 5 s | `TestCloseVoteWaitsForNoVoterThatIsKnownToBeDown` |
| Each opener had to find dead relays for itself, and forgot them again | A lost link costs a tree 500 hops | `TestTreeAvoidsARelayThatIsReportedDown` |
| A dead voter counted as missed by the tree for ever, so every motion crossed all links | One that is reported lost does not | `TestCallsKeepToTheTreeThoughAVoterIsDown` |

All three use the reports that hosts already flood for the console, so nothing new is sent. A liar can report only its own links.

**Rejected on paper.**

| Option | Why |
| --- | --- |
| Wait for nobody who missed the last round | A dropper could then shut a slow voter out for good |
| Go by the reports alone | A neighbour whose links flap reports only every 20 s, and a host that has been back for 5 s is owed its say |
| Wait as before, but do not flood the last steps | A relay that turned then would win the round |

**What is left.** The two periods after a death still flood. A standby that takes over has no recent round of its own, so its first close vote waits for the dead.
If every vote is close and the authority's hosts keep taking turns, a host uses 2.5 times as much as with nobody dead. A silent agent holds a close vote for over 1 s, as promised.
