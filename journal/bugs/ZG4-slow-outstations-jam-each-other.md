# ZG4: after one lost answer, two slow DNP3 outstations on a half-duplex line jammed each other

State: fixed

Found by a model-run test of the gateway, on real hosts and a modelled line. The fix of [WG5](WG5-half-dead-outstation-holds-up-its-neighbour.md) had caused it, and no release has it.

- **How it showed.** Each answer took 0.7 s, and noise spoiled one. Two minutes later requests still met answers. Trips came late, and the restore left both feeders off.
- **Cause.** The poll after a lost answer was given up after 0.5 s, while the outstation was still sending. Its neighbour's request destroyed both, and that one's next poll was hurried in turn.
- **Fix.** No poll is hurried if the outstation's last answered one took over 0.25 s.
- **Test.** `TestNoRequestIsSentIntoTheAnswerOfASlowOutstationThatHasLostOne` fails without it.
- **Cost.** A slow outstation that then loses all its answers holds up its neighbours for five whole timeouts, and for one every 30 s after that.
