# PS3: a message that is sent again after a lost disk gets a gap, though it could be delivered

State: open

Found by the simulator, in 5 of about 62,000 schedules, once a lost disk no longer excused every gap ([KT3](KT3-excuses-of-the-simulator.md)). It was not tried on real hosts.

**How it showed.** The sender's host lost its disk. Its agent sent later messages, and then a numbered one again, with 12 hours to live. The receiver got a gap, and the sender `undeliverable`. Order held, and both ends were told.

**Likely cause,** from the traces alone. The receiver's host knows the message's first place, and gives that up once later messages have come, although the sender's host has the message again.

**Not tried.** A fix.
