# K28: the wide runs miss their times

State: open

Known issue (Voting): Under many faults at once, takeovers and deliveries take longer than promised, and a winnable round is now and then missed.

Found by a model-run review of version 5's manual, journal and tests.

- **`queue-order`** held for 127 of 127 pairs in one timed wide run of seed 2, which broke it on version 5. Why it broke then was not traced. By reading, a proposal that waits only for its id's referees lets later ones pass, on purpose, and the check has no excuse for that.
- **The rest could not be judged.** That run shared its machine, with a load of up to 240 on 32 cores, and a message's median delay was about 0.9 s. It missed 86 of 482 winnable rounds, and broke nine more timed checks. Six hosts' last listings timed out, which also broke `recovers`, `kept`, `all-rounds-end` and `idle-is-empty`.
- **No test shows it.** It needs `.ci/run --idle` on an idle machine.
