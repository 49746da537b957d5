# QB10: a gateway with a new state folder restored an operator's shed

State: fixed

- **Found by** a model-run test of the gateway, on real hosts.
- **How it showed.** The operator's order was older than the longest validity. After the next sag, the gateways' restore closed the breaker.
- **Cause.** A new state read only the slots that can hold an order in force.
- **Fix.** It reads all the history that its host can show, and takes the orders that were given by hand. Until then only an operator's order closes.
- **Test.** Its test went with the reading of all history, which permits replace. What is left is "a new state file…" in `TestNoOldOrderPassesForANewOne`.
- **Cost.** One reading of the history for each new folder. Sheds do not wait for it.
- **Wrong guess.** That the voters always say where their history begins. While a handover waits they do not, and a new gateway held every restore back. It now reads from the first manifest's date then.
- **Pruned rounds.** An operator's shed there cannot be read. So a proposal then restores only a breaker that has since been read back as closed, or restored by hand: `TestRestoreLeavesABreakerThatWasOpenBeforeTheShed`, `TestNoCoilEarnsAPermit`.
  It costs one restore by hand for each row that cannot be read back, or that was shed before the gateway's first look.
- **The same mistake elsewhere.** If `events.json` alone was removed, only the last 64 orders were read again. Now all are: "a program that has lost its record…" in `TestNoOldOrderPassesForANewOne`.

A review found that the reading waited for ever at a stranded slot, which it now passes over. It reads every slot that has not been pruned, and restores wait meanwhile. That time was not measured for a long history.
