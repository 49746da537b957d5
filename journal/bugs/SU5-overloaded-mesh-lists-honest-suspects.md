# SU5: an overloaded mesh lists honest suspects

State: fixed

Found by one play of `field-hardware` with no messages, and 30 droppers from 2 s. It saved 45 of 960 rounds: [KL9](KL9-signed-floods-fill-the-processors.md). The list had 12 hosts, of which 4 dropped.
Later, 30 real hosts that were starved of processor time for eight minutes confirmed an honest one, which pages. [The journal](../suspects.md#the-last-check) has the runs.

**Cause.** An overloaded host had up to 930 kB waiting for the relay before it. So none of its echoes came within a test, and with them none of its excuses. The relay's own overload excused only lateness, and it failed the test.

**Fix.** Lost test messages are excused by the overload of any host on the path, the tester included. A host that is short of time says that its list may lack suspects.
The price: a relay that drops only messages and pleads overload is never confirmed. It could already plead a full link.

**Second fix.** If only the last host was overloaded, nobody could say so. Now the relay pleads that [the link lags](IS3-full-link-gets-an-honest-relay-confirmed.md), and the host's late echoes count.
A first try went by round trips alone, and the relay still failed one test: a host that reads late goes on sending its last good figure. So a heartbeat says if the other end's is overdue.
The real hosts' case has not been seen again with the fix or without it, so we do not know that it is covered.

**Tests.** `TestOverloadedRelayFailsNoTestForAHostWhoseAnswersAllWaitForIt`, `TestRelayFailsNoTestOfMessagesWhileItsTesterIsShortOfTime` and `TestHostThatIsShortOfTimeDoesNotSayThatNobodyIsSuspect`. For the second fix, `TestRelayIsNotConfirmedForAHostBehindItThatAloneIsOverloaded` and `TestRelayFailsNoTestForABusyHostThatSendsNoHeartbeatsAndNoEchoes`.
