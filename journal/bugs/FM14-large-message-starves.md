# FM14: a message of 1 MiB starved behind smaller files

State: fixed

**Found by** a model-run test of messages, on a link of 16 Mbit/s.

**How it showed.** Eight pairs kept sending 400 kB. A ninth's message of 1 MiB expired after 40 s.

**Cause.** A record could begin only if twice its size was free of 4 MiB, and smaller ones always took the room first.

**Fix.** Records of over 16 KiB begin in the order in which they found no room. Smaller ones wait for nobody.

**Test.** `TestLargestMessageGetsItsTurnAmongSmallerFiles`.

**Cost.** A file can wait while room is made for a larger one.
