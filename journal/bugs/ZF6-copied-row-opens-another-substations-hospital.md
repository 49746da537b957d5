# ZF6: a copied row switched another substation's breaker

State: fixed

Found by a model-run test of the office's files.

- **How it showed.** An order opened an exempt hospital.
- **Cause.** Points were compared within one gateway only.
- **Fix.** They are compared over the whole sheet. Different device names were rejected as a way out, since a copier may change the name and not the address.
- **Cost.** Substations that reuse an address need the column LAN.
- **Tests.** `TestCellThatCouldMeanSomethingElseIsRefused`. The case `copied-row-opens-another-substations-hospital` passes.
