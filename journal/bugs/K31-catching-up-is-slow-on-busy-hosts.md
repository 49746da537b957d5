# K31: catching up is slow on busy hosts

State: open

Known issue (Recovering and upgrading): On busy hosts, catching up after a new disk or a blackout takes over a minute.

Found by a model-run review of version 5's manual, journal and tests.

- **Cause, by reading.** [Background work](../background.md) gives way to rounds on purpose: bulletins come a quarter as fast beside them, and slower still while slots are left out.
- **Not reproduced.** `BenchmarkBlackout` was run once on 30 hosts with 40 authorities, all reporting full processors. The last had compared after 5 s. The slow cases had 800 hosts, or real cores full of other work, so no test shows it.
- **Tried again,** with 32 simulated voters in 40 authorities, all reporting the highest overload. After a restart of all, one had caught up in 11 s. With a new disk it took 0.3 s, but there was only one round of each authority to copy.
