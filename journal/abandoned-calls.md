# Calls whose caller has gone

**The problem.** A call can wait in a socket or a queue while its caller gives up and goes on. Four bugs came of that: [XE9](bugs/XE9-earlier-message-arrives-after-a-later-one.md) for sends, [XM13](bugs/XM13-abandoned-receive-ends-its-successor.md) and XE5 for receives, and [XM2](bugs/XM2-unanswered-proposal-opens-after-its-last-slot.md) for proposals. Each kind of call had its own guard, or none.

| Option | Result |
| --- | --- |
| A call waits for the closed connections of its credential, as in version 5 | A connection that has not been read has no known credential, and one may carry several. XE9 showed in 10 of 10 tries |
| A call waits for every closed connection | Not built: any agent could then hold up all others |
| A call takes effect only if its caller is there at that moment | Chosen |

**The rule** is in `api/presence.go`. On the loop, just before the effect, the host asks the kernel whether the connection has been closed. A successor can only have begun after that close, so the order holds without any waiting.

Three cases need more:

- A program does not wait for answers on an exchange, so what it wrote before it left is still wanted. Its agent's next call waits up to a second for that exchange, which is then barred.
- A dead line hides the close. The manual has such a caller read `presentSlots` anew, so a `Describe` on another connection counts as leaving, for remote proposals made before it.
- A network can also hold a send up until the successor has sent. The options for that:

| Option | Result |
| --- | --- |
| Drop a batch that is dated before the agent's last call elsewhere | Built, and undone: [BC1](bugs/BC1-slow-upload-is-taken-for-abandoned.md) |
| Refuse it once, so that a living caller repeats it | Not built. Plain calls have no date, and `Close` in the library repeats nothing |
| Send `100 Continue`, or a ping, and wait | Not built. Each suits only one protocol, and some clients take the first for an error |
| Send the first byte of the next TLS record early, and wait for TCP to acknowledge it | Chosen. That byte is always the same, and a closed socket answers it with a reset |
