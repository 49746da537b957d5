# LN16: `acknowledge` did not end the word that a breaker had opened again

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 910267. It is the rest of [LN10](LN10-late-opening-is-blamed-on-protection.md).

- **How it showed.** An order closed a tie, and SCADA opened it 7 s later. Both dispatchers acknowledged that, and the screen went on saying "open again soon after its close".
- **Cause.** The desk has two signs of that, its own and the gateway's. `acknowledge` ended only the first.
- **Fix.** The gateway's counts only if the breaker has moved since.
- **Test.** `TestCloseOntoAFaultNeedsAttention`.
