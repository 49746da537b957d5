# XG9: two orders that had waited together each sent a close

State: fixed

Found by a model-run test of the gateway, on real hosts.

- **How it showed.** The feeder tripped free after the restore's close. An older close by hand followed 2 s later.
- **Cause.** Each order had one close of its own.
- **Fix.** A close needs an order that was opened after the breaker's last close.
- **Cost.** None.
- **Tests.** `TestOneCloseSpendsAllOrdersThatWaitedWithIt`. The case `older-close-by-hand-follows-a-restores-close` passes.
