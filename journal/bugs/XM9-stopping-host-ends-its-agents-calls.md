# XM9: stopping host ends its agents calls

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A host gets SIGTERM while agents call it.
- **How it shows.** Go reads fail with `canceled`, though their context is alive. `Decide` makes such reads too. examples/python/agent.py **exits** with `RefusedError: context canceled`: 5 of 15 idle copies in 25 restarts.
- **What is right.** The calls wait, as they do after SIGKILL.
- **Cause.** `Server.serve` (api/server.go) ends the requests' contexts before it closes their connections. connect then answers `canceled` before the handler can give `errGone`. `transient` (client/failure.go) and the example take that as a refusal.
- **Fix.** A stopping host closes its connections first, and only then ends the requests. A caller sees just what it sees after a crash.
- **Tests.** `TestStoppingHostAnswersNoCallThatItCutsShort`.
