# PF7: two relays with fast clocks made a gateway drop every shed

State: partly fixed

- **Found by** a model-run test of the gateway. Version 3 did not have it.
- **How it showed.** The host's only two neighbours went 2 min ahead. A new shed was `missed`, as if it had expired.
- **Cause.** The fix of [KW2](KW2-snapshot-repeats.md) let most of a host's neighbours overrule its clock at any time.
- **Fix.** They count only while its clock has had no neighbour on its side since the start, and has agreed with no other host's motion.
- **Test.** `TestNeighboursThatRunAheadOverruleNoClockThatWasOnceRight`, `TestRoundThatAHostVotesInBearsOutItsClockAgainstItsNeighbours`.
- **Cost.** A host whose clock is set back while it runs is not corrected.
- **What is left.** A host that votes in no other's rounds, and starts while its neighbours are ahead, cannot tell that from a slow start of its own. Its gateway pages, and does not obey until the clocks agree.
- **Not done.** Counting them only for orders from before the start, by this machine's clock. A clock that resumes where it stopped dates the orders of its downtime after the start.
