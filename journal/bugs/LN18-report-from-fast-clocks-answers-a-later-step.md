# LN18: a report from while all clocks ran ahead passed for the answer to a later step

State: fixed

Found by [the drawn nights](../switching-nights.md), in seed 910398.

- **How it showed.** All clocks had been two hours fast, and were put right. An order of 18 MW then opened a feeder, took that trip for failed within 0.2 s, and opened another. 24 MW stayed off.
- **Cause.** The desk kept the date at which each report had come. One from two hours ahead seemed to be later than every step, and it said that the breaker was closed.
  By reading, a real desk has only a part of this. It times the wait for a trip by elapsed time, which the fake clock lacks. But it asks by dates whether a gateway knows a step. That was not run on real hosts.
- **Fix.** No report has come later than now. One that is dated so is dated anew, and keeps its age by elapsed time.
- **Test.** `TestReportFromBeforeTheClocksWereSetBackAnswersNoLaterStep`. The night had failed in 4 of 7 runs, and then in none of 12.
- **Cost.** None.
- **Not chosen.** To drop such reports. Their gateways would count as silent for up to a minute, and an order would find no feeders.
