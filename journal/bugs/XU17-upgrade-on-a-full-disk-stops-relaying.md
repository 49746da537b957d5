# XU17: upgrade on a full disk stops relaying

State: fixed

Found by a model-run test of version 5, on real hosts.

- **Steps.** A relay of version 4 has a full disk and 16 MB of waiting messages, and relays. It is upgraded
- **How it shows.** It begins several incarnations a second, and 2 to 7 rounds are saved in 40 slots
- **What is right.** It relays
- **Cause.** `oldrows.Convert` rewrites all messages in one event. That is over `maxUnwritten`, so `store.go` `finish` restarts the host, which converts again
- **Fix.** What a host writes as it starts does not count towards the bound, since the next start would write it again.
- **Cost.** Those rows stay in memory until the disk takes them.
- **Tests.** `TestAStartThatWritesMuchToAFullDiskIsNotRepeatedForIt`. It fails without the fix.
