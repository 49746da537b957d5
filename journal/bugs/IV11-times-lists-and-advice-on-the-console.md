# IV11: the console mixed time zones, ran names together, and kept old advice

State: fixed

Found by a model-run test of the console in a browser.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| The suspects did not say which hosts were not asked | Only the command printed that | The panel names those that are down or cut off | `TestSuspectsNameTheHostsThatWereNotAsked` |
| Local times with no date stood beside times in UTC | The page wrote the first, and the host the second | All are in UTC, and those of events have their date | `TestTimesHaveTheirDatesAndAreInUTCInAnyBrowser` |
| Names with spaces ran together | Lists of hosts had only spaces | They have commas | `TestSuspectsNameTheHostsThatWereNotAsked` |
| "After a resume, order again" stayed after the resume | The sentence went by the order alone | It goes by the stand-down too | `TestStandDownEndsARotationAtEveryHostAndAResumeDoesNotBringItBack` |
