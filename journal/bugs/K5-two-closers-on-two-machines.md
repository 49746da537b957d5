# K5: two gateways on two machines both close a breaker

State: limit

Known issue (Switching): With no feeder table, a second gateway on another machine closes too, if its file lacks `mesh.standby`.

Found by a model's reading of the manual and the journal.

- **Cause.** Gateways find each other only on one machine. With a feeder table, only the agent that it names first closes.
- **The two runs.** Two gateways have the same file, with the same private address for the RTU. They stand in two substations, and each must close its breaker. Or they share one RTU, and only one may. Both trip at once, so each reads the same until the close.
- **Not chosen.** To claim addresses through the mesh. Substations reuse them, so all but one would stop restoring.
- **Tests.** `TestGatewayOnAnotherMachineSendsNoSecondCloseThoughItIsNotCalledAStandby` is expected to fail.
