# IF4: a rate that `plan` refuses was signed as no risky change

State: fixed

Found by a model-run test with other people's sheets.

- **How it showed.** 10 was typed for 10 Mbit/s under kbit/s. Hosts kept to it, so the voters' word for a close never came, and 18 MW stayed off.
- **Cause.** The review never looked at rates and delays.
- **Fix.** It holds new rates, delays, links and electorates to what `plan` asks, and names a link that falls short among the first risks, in `draft` and in `sign`.
- **Test.** `TestTheRiskOfAChangeComesBeforeTheRest`
- **Cost.** None. `draft` does not refuse: a link may truly be that thin, and a revocation must still go through.
