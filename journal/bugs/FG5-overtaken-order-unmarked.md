# FG5: the actuator handed over an overtaken order with no mark

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** With a voter down, or a slow clock, "shed" came without `Superseded` after "restore" was saved.
- **Cause.** The wait for news ended after 2 s, the walk through the newest rounds stopped at an expired one, orders over 30 s ahead were not noted, and the mark was not stored.
- **Fix.** An interrupted order waits until `Current` succeeds, or lapses. The walk goes on, every order is noted, and the mark is stored. [The account](FG3-old-close-after-a-pause.md) has the rule.
- **Test.** `TestNoOldOrderPassesForANewOne`.
- **Cost.** An interrupted order no longer comes back while the host or a quorum is down.
