# K2: a very large order did not settle

State: open

Known issue (Dispatching): Where hosts and gateways lack CPU, a very large order is late or falls short, and says so.

Found by `BenchmarkOrder`.

- **How it shows.** One order at 300 gateways had not settled after 45 s, and one of 1,000 breakers not after 90 s. Those two runs left no trace.
- **Cause.** In a run that was starved on purpose, trips missed the second in which they need no word from the voters. That word then came too slowly to be news, as in [DP3](DP3-large-order-asks-all-voters.md).
- **Tests.** `TestOrderIsMetWithinItsFirstStepThoughTheVotersWordIsTooSlow` is expected to fail. The order at 300 gateways was not run again.

| 1,000 breakers at 100 substations, on a busy machine | Result |
| --- | --- |
| 4 cores | Settled with 119 open, and the shortfall named |
| 4 cores | Settled with 890 open. Each of the other 110 had waited for the voters in vain |
| 20 cores, twice | All open within 1.3 s of the tally. The restores took 24 s and 1.4 s |
