# PE1: an acknowledged message was lost with no gap when two running hosts were retired in turn

State: fixed

**Found by** a model-run test of [NR1](NR1-message-lost-with-a-retired-host.md)'s fix, on real processes. f74d572 has it too.

**How it showed.** "open" was acknowledged, and unread. One manifest retired its sender's host, and the next moved its receiver. That got "close", and no gap.

**Cause.** After the first manifest only the receiver's inbox knew of the message, and `publish` asked about outboxes alone.

**Fix.** `publish` also asks each host that an agent leaves. An inbox notes which host has sent each stream since their channel began, for that one still holds it. A receiver may not move while it has a stream that no host that stays has sent.
That covers a sender's lost disk too, and with [QB5](QB5-receiver-moves-from-a-dead-senders-message.md) a dead host.

**Test.** `TestReceiverMayNotMoveFromTheOnlyHostThatKnowsOfItsMessage`. The first script's second manifest is refused now. A copy of it lets the receiver read, as the refusal says, and publishes again. That gets the gap and then "close", and still gets "close" alone on f74d572.

**Cost.** Such a receiver must read its gaps before it can move, unless its host is revoked. Moving an agent from a host that is down takes 4 s longer.

**Not built.** Handing the gaps to the receiver's new host. Any former host of a receiver could then make gaps of its senders' live messages.
