# AC13: replaced order with other groups exits 0

State: open

Known issue (Dispatching): Replaced order with other groups exits 0.

Found by a model-run test of version 5, on real hosts.

- **Steps.** An order of 12 MW in group A is replaced by 12 in group B
- **How it shows.** The first command exits 0, with nothing of A off
- **What is right.** REPLACED, and exit 1
- **Cause, by reading.** cmd/qmesh/shed.go `awaitResult` compares only MW and rotation
- **Tests.** None yet.
