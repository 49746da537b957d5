# KS6: seat keys signed in variable time

State: fixed

**Found** by reading, and recorded in [seat-keys.md](../seat-keys.md). A program on the same core that read both factors of a split key from one trace would have had the key. No attack was run.

**Cause.** Constant time had been built, and taken out again for its CPU.

**Fix.** It is put back: circl does all arithmetic on a seat's private key. Keys and signatures are unchanged, as the test against blst shows.

**Cost.** By the figures in seat-keys.md, a share takes 323 µs for 298 on a quiet core, and 530 for 285 on busy ones. At full size that was about 14% more CPU, and 30 ms of each round. Those were not measured again.

**Test.** `TestSeatKeysMeetNoArithmeticThatTakesVariableTime` reads the source, since time cannot be measured reliably on a shared machine.
