# ER4: a manifest aborted a poll

State: fixed

Found by a model-run test of followers, on real hosts, before the cause was released.

- **How it showed.** A poller that was behind got `aborted` if a manifest came during its call. The Python agent ended on that.
- **Cause.** Since [XS1](XS1-reading-history-on-a-slow-disk-stops-relaying.md)'s fix, a follow can be told to resume before its first batch. A stream did so, and a poll did not.
- **Fix.** Both resume by the same code, a poll until it has an answer.
- **Cost.** Such a poll reads its backlog twice.
- **Test.** `TestPollGetsItsBacklogThoughAManifestComesWhileThatIsRead`.
