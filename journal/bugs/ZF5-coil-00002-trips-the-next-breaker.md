# ZF5: coil 00002 tripped the next breaker

State: fixed

Found by a model-run test of sheets and devices, on real hosts.

- **How it showed.** Coils were copied in the five-digit form, where `00001` is address 0. Each trip went to the next coil, and an order of 5 MW opened five hospitals.
- **Cause.** The zeros were dropped.
- **Fix.** `draft` and the gateway's `check` refuse a number that is padded so.
- **Tests.** A case in each of the tables of refusals, in `declare_test.go` and `feeders_test.go`.
