# ZF24: a feeder said that its gateway stood down after the resume

State: fixed

Found by a model-run test of the gateway and the dispatchers' commands, on real hosts.

- **How it showed.** After a resume, a feeder went on reading "failed to close: the gateway stands down".
- **Cause.** A barred close keeps the reason that barred it, and this one was true only until the resume.
- **Fix.** The reason says that a stand-down has stopped the close, and that it takes a new order by hand after a resume.
- **Test.** `TestCloseThatAStandDownHasStoppedSaysWhatItTakesAfterTheResume`.
- **Cost.** None.
