# CU1: a slot that no term can close keeps a new disk catching up

State: open

Known issue (Recovering and upgrading): A voter with a new disk may never catch up, if a revocation has left an earlier handover's slot with no quorum.

Found by the simulator, in one schedule of a build that drew extra manifests. It has not been shown on real hosts.

- **Cause.** The slot was ceded to a term that has lost a voter. Since CR1's fix a page counts only if its open rounds are accounted for, and that asks about the term that the slot was ceded from.
- **Tried.** [A patch](../patches/ceded-slot-of-a-depleted-term.patch) mends that schedule. No test shows the fault yet, so it is not applied.
