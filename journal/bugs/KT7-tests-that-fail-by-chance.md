# KT7: tests failed now and then

State: partly fixed

Found in the logs of earlier runs of CI.

**`pruning_helps_though_others_took_the_reserve`** failed 3 of 8 runs on a busy machine, on its last line. It is about a host that must make do with part of its reserve of 16 MiB. Pruning freed about 15 MiB, which was sometimes enough for the whole.
The host was right both ways. That line has moved to `host_makes_do_with_part_of_its_reserve`, whose reserve is 48 MiB. It fails if a host accepts nothing but the whole.
Its set-up had a second race, seen in 1 of 2 runs: the host got over one failure and met another while the script waited, so others never took what it gave up. The disk must now be full at the end of that wait. Both cases then passed 2 of 2, on a busy machine.

**`attacks-on-thin-links`** is simulated, so it gives one result for one build. It passed by 7 ms at f74d572, failed in each build for an hour after endorsements were synced ([FH10](FH10-one-id-in-two-slots.md)), and passes again since a first start sends fewer requests.
That is a new draw and no cure: the cause is [KL1](KL1-slow-steps.md), where three fixes were tried. The scenario is unchanged, and stays in `.ci/check-drawn`.

**`link_of_24_kbit`** had failed for a fault that was then fixed. It was not looked into again.

Two more failed once each in a full CI run. `name_servers_die` started a host again while the last process was still closing its store, and now waits for it.
The console's test wanted a relay to be `ok` on a machine that stalled, where `suspect` is true too. It now wants `ok` of the host itself, and either of the relay.
