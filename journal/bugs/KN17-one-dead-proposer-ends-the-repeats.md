# KN17: one dead proposer ended the repeats of a shed

State: fixed

Found by a model-run test of the clients, on real hosts.

- **How it showed.** The gateway whose proposal had been saved died. Another proposer saw the sag, and asked for nothing.
- **Cause.** Pleas went only to those that had proposed in that event.
- **Fix.** [Rule 3](../five-rules.md#3-while-a-sag-lasts-keep-ordering-and-keep-paging).
- **Test.** `TestShedIsInForceForAsLongAsItsSagLastsAndMovesNothingTwice`
- **Cost.** None. A site of 100 breakers behind a line of 600 ms still takes minutes: [put the gateway beside it](../../spec/devices.md#large-sites-on-long-lines).
