# ZP1: a host that was paused while it sent a request for history crashed

State: fixed

**Found by** `.ci/run --freeze check-wide-1`: one of 48 hosts panicked as it copied history onto a new disk. No release had it.

**Cause.** `History.send` read the clock before and after it sent. If over 2 s lay between, it gave the request up at once and set no timer. The answer then stopped a timer that was nil.
The simulator's clock stands still within a handler, so no schedule could show it.

**Fix.** The timer is always set. No other code in the product keeps a timer in a local variable that may stay unset.

**Test.** `TestHostThatIsPausedWhileItSendsARequestTakesTheAnswer`, which panics at the same line without the fix.
