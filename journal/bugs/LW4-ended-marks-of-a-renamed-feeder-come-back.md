# LW4: a renamed feeder's ended marks came back at a blank desk

State: fixed

Found by a model-run test of the fixes, on real hosts. No release had it.

- **How it showed.** A spared feeder was renamed, and then included. A dispatcher's host with no state called it spared again, and its order fell short.
- **Cause.** The old row's mark stands for good, and is handed on unless the new row's has ended since. That went by dates, and a mark that is adopted from gateways is dated when it comes.
- **Fix.** Within one authority it goes by slots.
- **Test.** `TestSparingThatHasEndedUnderANewNameDoesNotComeBackFromTheOld`
