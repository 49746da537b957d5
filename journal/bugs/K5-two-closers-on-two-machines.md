# K5: two gateways on two machines both close a breaker

State: open

Known issue (Switching): With no feeder table, a second gateway on another machine closes too, if its file lacks `mesh.standby`.

Found by a model's reading of the manual and the journal.

- **Cause.** Gateways find each other only on one machine. With a feeder table, only the agent that it names first closes.
- **Not tried.** Each closer could claim its devices' addresses through the mesh. Substations reuse private addresses, so the claim would need a name for the site.
- **Tests.** `TestGatewayOnAnotherMachineSendsNoSecondCloseThoughItIsNotCalledAStandby` is expected to fail.
