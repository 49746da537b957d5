# RB5: a clean stop left the next order in line marked as begun

State: fixed

**Found by** a model-run test of the clients. After the restart the order was held until it lapsed if the voters had no quorum. If it had expired, it went to `Lapsed` and not to `Missed`.

**Cause.** Since [KW4](KW4-order-missed-in-wide-runs.md), one save ends an order and begins the next. Only memory said that the program had not had that one yet.

**Fix.** `Run` takes back, before it returns, the record of each order that it never handed over. A kill in that moment still leaves the order as interrupted, since no file can tell it from a kill during the action.

**Test.** The case "a stop leaves the order in line…" of `TestNoOldOrderPassesForANewOne`.

**Cost.** One more save at some stops.
