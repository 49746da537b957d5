# ZF26: a close that waited for a hung disk blamed the voters

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** The close was `held_back` with "a newer order may have been saved".
- **Cause.** The core gives that reason for any close that is slow to leave. It does not know of the wait for the disk.
- **Fix.** While a close waits for its record, the alarm names the disk.
- **Test.** `TestCloseThatWaitsForAHungDiskSaysSo`.
- **Cost.** None.
