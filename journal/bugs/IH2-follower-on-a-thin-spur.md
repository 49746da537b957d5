# IH2: a follower on a thin spur never got its backlog, and no error

State: fixed

Found by a model-run test of history, on 128 kbit/s.

- **Cause.** A reader asked for pages of 15 kB, from one more host every 400 ms. They shared the line, so each missed its 2 s and was asked for again.
- **Fix.** [Pages and waits fit the line](../waits-by-the-line.md), and no second host is asked while answers hold it.
- **Test.** `TestOneListingGivesEveryTallyOnAnyLine`.
- **Cost.** On a thin line a dead holder is given up later.
