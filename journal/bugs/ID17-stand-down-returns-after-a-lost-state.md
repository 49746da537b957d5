# ID17: a stand-down that two dispatchers had ended came back after a lost state

State: fixed

Found by a model-run test of the dispatchers' commands on real programs.

- **How it showed.** A gateway stood down again, and closed nothing.
- **Cause.** The history is read from the newest, and a board kept four resumes of each dispatcher.
- **Fix.** It drops a resume only if it has found its second, or lies between two that serve as well.
- **Test.** `TestTwoResumesAreFoundBehindAnyNumberOfLaterOnes`.
