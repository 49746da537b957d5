# NA13: another agent's cursor confirmed messages that nobody had

State: fixed

**Found by** a model-run test of the clients, on real processes.

**How it showed.** `qmesh listen` ran for two agents with one `--cursor` file. The second one's message was `consumed`, and never printed.

**Cause.** One session sends to many agents, and a cursor did not name its own.

**Fix.** A cursor's first entry names the agent, and the host refuses another's on every call.

**Test.** `TestCursorOfAnotherAgentIsRefused`.

**Cost.** An older cursor is not checked until it has been saved once more. An earlier release's library cannot read the new one.
