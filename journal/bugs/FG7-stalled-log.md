# FG7: the gateway stopped switching when its log was not read

State: fixed

- **Found by** a model-run test of the clients.
- **How it showed.** With a full pipe no command left, and with a closed one it died of SIGPIPE.
- **Cause.** It wrote straight to standard error.
- **Fix.** It shares the host's queue of lines, `internal/daemon/logqueue`, and ignores SIGPIPE.
- **Test.** `TestGatewaySwitchesThoughItsLogIsNotReadOrItsReaderHasGone`.
- **Cost.** Past 1,024 waiting lines, later ones are counted and dropped.
