# K2: a very large order did not settle

State: open

Known issue (Dispatching): On a starved machine, an order at hundreds of gateways has twice failed to settle within 45 s.

Found by `BenchmarkOrder`.

- **How it shows.** One order at 300 gateways had not settled after 45 s, and one of 1,000 breakers not after 90 s.
- **Cause.** Not traced. It may be the endless replacing of [DP3](DP3-large-order-asks-all-voters.md). The benchmark has not been run since that changed.
- **Tests.** None shows it.
