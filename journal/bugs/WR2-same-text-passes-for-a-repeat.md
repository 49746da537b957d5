# WR2: a dead program's message followed its successor's, since the same text had once been sent back

State: fixed

Found by a model-run check of the clients' record, on real hosts. It came with the fix of [XE9](XE9-earlier-message-arrives-after-a-later-one.md), and no release had it.

- **How it showed.** A proxy held up "open" of a program that then ended, and its successor sent "close". The first time, "open" was rightly sent back. The next time the receiver got "close", and then "open".
- **Cause.** A batch that had been sent back let any later connection's pass, if it had the same text. Commands repeat.
- **Fix.** A repeat counts on its own connection, or in its own session.
- **Test.** `TestLivingProgramGetsPastANewerOneOnItsConnectionOrInItsSession`.
- **Cost.** A program with no session that connects anew for each try can be refused each time, if its agent keeps sending to that receiver on newer connections. The refusal says what to do.
- **Not chosen.** To let the entry lapse after 10 s. Within those, the repeat and the dead program's command still look the same.
