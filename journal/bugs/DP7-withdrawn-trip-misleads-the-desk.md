# DP7: a trip that took after its withdrawal misled the desk later

State: fixed

Found by the drawn shifts, once they had slower contacts and orders in a row. The first also showed in the outages of a run on real hosts.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| A failed close read `out`, with its outage ended | The withdrawal had been `done` before the contact moved. A close now ends only an outage that began before it | `TestReleaseThatWasDoneBeforeTheTripShowedEndsNoOutage` |
| The next order shed too much | The desk expected such a withdrawal to close the feeder | `TestOrderCountsTheTripsThatARestoreHasJustFailedToStop` |
| A closed feeder read `off` | After five minutes off, any report counted as knowing the release. That time now runs from the release | `TestReportFromBeforeTheEndOfALongTurnSaysNothingOfItsRelease` |
| A desk with a new disk replaced a failed close | It took the newest renewal for the release, and expected a close | `TestBlankDeskTakesNoRenewalForTheReleaseOfAFailedClose` |
