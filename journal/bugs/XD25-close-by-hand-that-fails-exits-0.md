# XD25: close by hand that fails exits 0

State: open

Known issue (Dispatching): Close by hand that fails exits 0.

Found by a model-run test of version 5, on real hosts.

- **Steps.** Close a failed feeder by hand while its lockout is set
- **How it shows.** It stays open. `propose` does not name it, and exits 0
- **What is right.** It is named, with status 1
- **Cause, by reading.** cmd/qmesh/propose_answers.go `gatewaysOf` hears only gateways with an under-frequency feeder
- **Tests.** None yet.
