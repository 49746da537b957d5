# JS3: a stranger's unfinished greetings took a host past 256 MiB

State: fixed

Found by a model-run test on real hosts.

- **How it showed.** A program with no key of the mesh connected 40 times a second, and each time left 1 MiB unfinished. A host with full mailboxes went from 142 to 295 MiB. It now reaches 153.
- **Cause.** Each of 64 greetings could hold a manifest of 1 MiB, even in place of its hello, and the collector doubles that.
- **Fix.** Accepted greetings share 4 MiB, beyond 16 KiB each, and more ends the oldest that has sent much (`link/lobby.go`). Bytes are counted beneath TLS, so certificates and the frozen greeting count too. A greeting's buffer grows only with what comes. One greeting of each known neighbour is exempt, as before.
- **Rejected.** Only a small limit for the hello. Anybody can send a sound hello first.
- **Test.** `TestStrangersUnfinishedGreetingsHoldLittleMemoryAndKeepNoNewcomerOut`.
