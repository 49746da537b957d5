# LN3: a shed feeder that protection had reopened left the screen calm

State: fixed

Found by the drawn nights, which join real desks and gateways.

- **How it showed.** SCADA closed it, and it opened again between two polls.
- **Cause.** Only its permit had ended, and the desk named that at the end of its turn.
- **Fix.** It is named at once. It still counts, since its customers are off.
- **Test.** `TestShedFeederThatHasLostItsPermitNeedsAttentionAtOnce`.
