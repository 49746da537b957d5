# PF7: two relays with fast clocks made a gateway drop every shed

State: partly fixed

Known issue (Switching): A program behind `qmesh orders` or the actuator may get no order while its host has booted among neighbours with fast clocks, and the voters have booted too. It is told.

- **Found by** a model-run test of the gateway. Version 3 did not have it.
- **How it showed.** The host's only two neighbours went 2 min ahead. A new shed was `missed`, as if it had expired.
- **Cause.** The fix of [KW2](KW2-snapshot-repeats.md) let most of a host's neighbours overrule its clock at any time.
- **Fix.** They count only while its clock has had no neighbour on its side since the start, and has agreed with no other host's motion.
- **Test.** `TestNeighboursThatRunAheadOverruleNoClockThatWasOnceRight`, `TestRoundThatAHostVotesInBearsOutItsClockAgainstItsNeighbours`.
- **Cost.** A host whose clock is set back while it runs is not corrected.
- **A host with no vote.** One that starts while its neighbours are ahead cannot tell that from a slow start of its own. It asks all voting hosts for their time, and over half of them bear its clock out (`watch/voters.go`).
  The tests are in `watch/voters_test.go`. It costs two more kinds of packet, which an earlier release ignores, and an order may still page in the second or so before the answers.
- **What is left.** Half of the mesh's voting hosts are down or ahead as well, or the host's only vote is in an authority that is idle. Its gateway then pages, and does not obey until the clocks agree.
  Its expected failure became `TestOutsiderAmongFastRelaysIsBorneOutByOneAuthorityThatHasNotBootedWithIt`.
- **Not taken.** To let one authority's quorum, or most of those who answer, suffice. A small authority can share a power cut with the host, and start with the same stopped clock. An expired order would then run.
  Or to count the neighbours only for orders from before the start, by this machine's clock. A clock that resumes where it stopped dates the orders of its downtime after the start.

**Version 5.** A voter's answer says how long its machine has run. One that has run for longer than this host, plus the error of which this host is accused, cannot have shared that power cut. So most voters of any one authority now suffice, if they have.
A host that votes in an idle authority asks too. If the voters have booted as well, nothing tells the two cases apart, and the gateway pages.
Test: `TestOutsiderAmongFastRelaysIsBorneOutByOneAuthorityThatHasNotBootedWithIt`.

The two runs: this host and the voters boot with true clocks, and its neighbours are an hour ahead. Or those clocks stood for an hour, and the neighbours are right. All dates and uptimes are the same, and an order from just before the boot is in force only in the first.
`TestOutsiderAmongFastRelaysKeepsItsTrueTimeThoughTheVotersHaveBooted` is expected to fail.

**Version 8** ends it for gateways. One whose host's time differs from its own goes by [the voters' signed time](IG5-fast-gateway-misses-a-shed-in-silence.md), and obeys every new shed. An order from before all had booted stays out of force in both runs, as in [FG18](FG18-slow-clock-revives.md).
Tests: `TestGatewayObeysByTheVotersTimeWhicheverClockIsWrongAndPagesForThat`, `TestHostsClockEndsNoOrderWhileTheVotersVouchForThePrograms`. The fast relays themselves were not run again on real hosts.

**What is left.** The host still says the wrong time. Other programs go by that, unless they use `VotersTime` and `Config.Vouched` themselves. `qmesh orders` does not: its readers check each expiry by this machine's clock.
