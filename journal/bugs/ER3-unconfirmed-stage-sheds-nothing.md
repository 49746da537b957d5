# ER3: an unconfirmed stage shed nothing where the sag was deepest

State: fixed

Found by a model-run test of gateways during a handover, on real hosts.

- **How it showed.** While a handover waited, a tally ordered stage one. A gateway with no `propose` table read stage two, tripped nothing and paged.
- **Cause.** Since [CT3](CT3-unconfirmed-shed-needs-a-propose-table.md), it took the milder of the two, and only that table ranked named stages.
- **Fix.** Without it the rows do: a stage is milder if the other sheds all that it does.
- **Test.** `TestUnconfirmedStageShedsWhatTheOwnMetersStageShedsToo`.
