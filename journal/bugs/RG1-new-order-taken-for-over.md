# RG1: an order that came during a look at the calm was taken for over

State: fixed

- **Found by** CI, where a test of a pulse whose answer is lost failed once.
- **How it showed.** The next proposal of the same sag sent a trip pulse a second time.
- **Cause.** The watch found that the calm had lasted, let go of the ledger, and then ended whatever event was the newest. A gateway whose own meter lags can get the next order just then, and a stall widens that moment.
  A pause within a look also counted as calm.
- **Fix.** It ends only the event that it has looked at, and a look reads the clock once.
- **Test.** `TestOrderThatComesDuringALookIsNotTakenForOver`. It needs the scheduler's help: without the fix it failed in 2 of 5 runs under `-race`, and in none of 10 without.
- **Cost.** None.
- **Wrong guess.** That the test depended on real time. It runs on a made-up clock, and the race was the gateway's.
