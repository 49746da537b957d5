# QB10: a gateway with a new state folder restored an operator's shed

State: partly fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The operator's order was older than the longest validity. After the next sag, the gateways' restore closed the breaker.
- **Cause.** A new state read only the slots that can hold an order in force.
- **Fix.** It reads all the history that its host can show, and takes the orders that were given by hand. Until then only an operator's order closes.
- **Test.** `TestProposalRestoresNothingUntilTheOrdersFromBeforeTheStateAreKnown`, and "a new state file…" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** One reading of the history for each new folder. Sheds do not wait for it.
- **Wrong guess.** That the voters always say where their history begins. While a handover waits they do not, and a new gateway held every restore back. It now reads from the first manifest's date then.
- **What is left.** An operator's shed that has been pruned cannot be read. To bar restores wherever history is pruned would bar them for good on every gateway that is added to such a network.

A review found that the reading waited for ever at a stranded slot, which it now passes over. It reads every slot that has not been pruned, and restores wait meanwhile. That time was not measured for a long history.
