# PF4: a short restart repeated a pulse within one event

State: fixed

- **Found by** a model-run test of the gateway.
- **How it showed.** After a restart of 1 s, the deeper sag's order pulsed the first stage again.
- **Cause.** The fix of [NG1](NG1-dead-meter-swallows-the-next-shed.md) took every start for a long absence.
- **Fix.** The ledger notes until when the event was watched.
- **Test.** `TestShortRestartInASagRepeatsNoPulse`.
- **Cost.** While the condition holds and such an output is shed, the ledger is written four times in each `clear_for`. A restart of over three quarters of that may count as long.
