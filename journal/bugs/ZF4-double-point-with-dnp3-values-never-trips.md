# ZF4: double point with dnp3 values never trips

State: open

Known issue (Switching): Double point with dnp3 values never trips.

Found by a model-run test of version 5, on real hosts.

- **Steps.** `double 0`, with DNP3's own values: Reads open 1, Reads closed 2. Then a sag
- **How it shows.** `check` says sound. No breaker trips, no gateway pages, and `feeders` says that the shed has them off. Before it they read `out`, with status 0
- **What is right.** A value that the point can never read is refused
- **Cause, by reading.** `gateway/declare.go` `addContact` takes any two numbers
- **Tests.** None yet.
