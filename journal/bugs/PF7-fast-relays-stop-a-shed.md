# PF7: two relays with fast clocks made a gateway drop every shed

State: partly fixed

- **Found by** a model-run test of the gateway. Version 3 did not have it.
- **How it showed.** The host's only two neighbours went 2 min ahead. A new shed was `missed`, as if it had expired.
- **Cause.** The fix of [KW2](KW2-snapshot-repeats.md) let most of a host's neighbours overrule its clock at any time.
- **Fix.** They count only while its clock has had no neighbour on its side since the start, and has agreed with no other host's motion.
- **Test.** `TestNeighboursThatRunAheadOverruleNoClockThatWasOnceRight`, `TestRoundThatAHostVotesInBearsOutItsClockAgainstItsNeighbours`.
- **Cost.** A host whose clock is set back while it runs is not corrected.
- **What is left.** A host that votes in no other's rounds, and starts while its neighbours are ahead, cannot tell that from a slow start of its own. Its gateway pages, and does not obey until the clocks agree.
  `TestOutsiderThatStartsAmongFastRelaysKeepsItsTrueTime` is expected to fail.
- **Not done.** Asking the voters for their time, which takes a new field in their reports. What they pledge does not tell: one that has just restarted can be as silent on a past slot as on a running one.
  Or counting the neighbours only for orders from before the start, by this machine's clock. A clock that resumes where it stopped dates the orders of its downtime after the start.
