# XM9: stopping host ends its agents calls

State: open

Known issue (Sending messages): Stopping host ends its agents calls.

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host gets SIGTERM while agents call it.
- **How it shows.** Go reads fail with `canceled`, though their context is alive. `Decide` makes such reads too. examples/python/agent.py **exits** with `RefusedError: context canceled`: 5 of 15 idle copies in 25 restarts.
- **What is right.** The calls wait, as they do after SIGKILL.
- **Cause, by reading.** `Server.serve` (api/server.go) ends the requests' contexts before it closes their connections. connect then answers `canceled` before the handler can give `errGone`. `transient` (client/failure.go) and the example take that as a refusal.
- **Tests.** None yet.
