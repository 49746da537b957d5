# XD4: takeover closes feeders outside the groups

State: open

Known issue (Dispatching): Takeover closes feeders outside the groups.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A dispatcher that is held to group A restores. Its plan keeps B off. Its host stops
- **How it shows.** The other host closes group B
- **What is right.** B stays off
- **Cause, by reading.** desk/plan.go `standing` plans with the local grant. An order does not carry the rights under which it was given
- **Tests.** None yet.
