# WC2: a passed proposal was saved after its keepers had changed

State: fixed

Found by a model-run test of voting, on real hosts, and as WR5 by a model-run check of the clients' record.

- **How it showed.** "restore" was refused for good, and later saved after "shed". One manifest that moved the whole authority to new hosts was enough. So were two moves and a new disk, or new disks on each keeper in turn.
- **Cause.** Only its signer offers a copy to a keeper that lacks it. A host that fetched places, or had them from version 7, signed none. A host that started under a new manifest asked only that one's keepers.
- **Fix.** The agent's present host signs each place that it holds and has not signed, and that copy takes the place of the former host's. A start that does not resume also asks the agent's former host, and the keepers from before that move and before the newest term.
- **Tests.** `TestOrderOutlastsTheLossOfEveryDiskInTurn` and `TestOrderReachesAHostThatWasDownWhileItsAgentAndTheKeepersChanged`.
- **The same, found by reading.** A host that got two manifests at once missed that its agent had been away between them: `TestOrderComesBackWithAnAgentThatWasAwayWhileItsHostWasCutOff`. And a new id that opened before the keepers had answered left them no word of what it passed. That one has no test.
- **Cost.** A signature and a packet to each keeper for each unsaved id, once after a move or a lost disk. After a reboot, older ids also wait for a dead former keeper, as long as for a present one.
- **What is left** is in [OP1](OP1-order-is-forgotten-beyond-its-copies.md). To search the whole chain would hold the loop for milliseconds for each manifest. A first build read the last four at each start, though nothing had moved, which two tests of damaged manifests noticed.
