# ZG3: an order by hand exited with 0 though its breaker's contact had become unknown

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** A breaker closed onto a fault, and its contact read "in travel" or its RTU restarted. `qmesh propose` exited with 0, and the breaker was open.
- **Cause.** The command took an unknown position with a finished order for a breaker that has no contact.
- **Fix.** That holds only if the report has no mover, which every contact has once it has been read.
- **Test.** `TestOrderByHandSucceedsOnAnUnknownPositionOnlyIfTheBreakerHasNoContact` fails without it.
- **Cost.** A close that holds exits with 1 if its contact cannot be read just then. Gateways of version 7 name no mover, so upgrade them to have this fix.
