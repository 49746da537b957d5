# DP3: a slow step at hundreds of substations opened the wrong feeders

State: fixed

Found by a model that rotated 900 MW on 300 real hosts, to try the console.

- **How it shows.** Of about 150 gateways in one step, 100 did not trip in time and were replaced, and two rounds failed. At the restore, 76 feeders had not closed after 15 s. All of it paged.
- **Cause.** Before a close, or any trip but an order's first, each gateway has its host ask every voter for a newer order. That grows with the square of their number.
  An answer that has taken over a second is not news, so all asked again at once, for good.
- **Fix.** After a slow listing an actuator rests for a random time, which grows with the electorate, up to 10 s. What counts as fresh is unchanged.
  That rotation, tried again on a busy machine, still called about 97 sound feeders failed after 8 s, and opened others. So a report now says that a trip is waiting, and the desk waits for as long as the step is in force.
  A trip that is still in line when its step expires is ordered again, and needs attention. Only a gateway that waits alone is made up for, after a second try if the limit allows one. Neither has been run at this size.
- **Cost.** One gateway that gets no word is made up for after 60 s, in place of 30. While two or more get none, the order stays short and says so. Each try counts against the trips that the limit allows.
- **What is left.** The square, which is [K2](K2-large-order-does-not-settle.md). That restore took 12 s.
  A rotation of ten feeders among 60 substations, seven of them dead, replaced no sound one.
  The voters could sign one statement for each step, which the opener would flood. That is a change of the protocol, and was not built.
- **The two runs.** A trip has waited for its step's 30 s. The voters are merely slow, or this gateway's host will never reach them. Its reports are the same. The first run wants that feeder tried again, and the second another, or the order stays short. Only [a lack of CPU](K2-large-order-does-not-settle.md) has been seen to make the wait so long.
- **Tests.** `TestTripThatWaitsForLongerThanItsStepIsNotReplaced` and `desk/waits_test.go`. `TestManyActuatorsThatAskAtOnceAllGetTheVotersWord`, in which 30 of 40 were never answered. `TestTripIsNotCalledFailedWhileItWaitsOrForAnOlderAlarm`. `BenchmarkOrder`, below.

| From a restore's tally until all are known closed, on 32 cores | Before | With the rest |
| --- | --- | --- |
| 100 gateways, 1,000 breakers | 0.84, 1.76 and 0.85 s | 0.72, 1.08 and 0.97 s |
| 300 gateways, 300 breakers | 296, 300 and 300 were open after 45 s | 18.3 and 17.1 s. A third run, on a starved machine, had not settled its shed after 45 s, and was not traced |
