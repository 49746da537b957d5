# XV4: a substation's console gave no sign that it cannot see orders

State: fixed

Found by a model-run test of the console, in a browser.

- **How it showed.** During an order with a stuck breaker it had no panel on shedding, and said that nothing needs attention.
- **Cause.** Gateways report only to dispatchers, and other hosts' answer was empty.
- **Fix.** Such a host names the authorities whose orders it does not see, and the console says where to look.
- **Tests.** `TestConsoleOfAHostWithNoDispatcherSaysThatItSeesNoOrders`. It fails without the fix.
