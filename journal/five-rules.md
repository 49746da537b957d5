# Five rules for switching: the gateway's part

Model-run tests found 16 bugs in the gateway's automatic switching, and 17 round the dispatchers' commands, on a release whose seeded tests passed 10,000 seeds.
They had two causes. A gateway worked out what holds a breaker from a list of orders sorted by date. And a proposer went by its past orders, not by its meter.
Rule 2, that off is off until it is seen closed, lies at the dispatcher's desk.

## 1. The mesh undoes only its own move

`switchgear.Mover` records who put a breaker where it stands, and is stored. A restore opens only a reserve that a shed has closed. A step trips no breaker that a person has closed since its order began. A close by name frees a hold only once it has left.

- **Not chosen: a second permit,** to open. A permit ends at any gap, and the desk must still know after a restart that its own step opened a feeder. So the mover stays, and only `Doubted` ends the right to open.
- **Wrong guess.** The date of a move was taken from the clock as it stood. After a spell of fast clocks it lay ahead, and barred every new order's trip. Three of 200 drawn stories showed that. It is now pulled back with the clock.
- **Cost.** While a shed has a reserve closed, the state is written every 2 s, as it is for a permit.

## 3. While a sag lasts, keep ordering and keep paging

A proposer asks whenever its meter does and no shed that deep is in force. The pleas between gateways, 113 lines and a mail session, are gone. A gateway pages while its own meter asks in vain for a breaker, whatever was ordered.

- **Cost.** One round for each `valid_for` of a sag: 24 in 12 minutes on the bench. A restore waits for the last shed's expiry, so it can come 30 s later.
- **Kept:** a proposer whose own breaker is closed in a sag asks at once. To wait for the repeat would have cost up to 30 s.
- **Traps.** Repeats pushed an event's first order out of the 16 that are kept, so `repeat_after` would never have come. They also pushed out the close that had spent a reserve. Both are now kept. The repeats of a shed by hand called for a restore that the hold then barred, with a page after every such sag. They no longer count for that.

## 4. A wrong clock stops closes

An order that is dated ahead was either saved under fast clocks, or is seen by a slow one. The old code tried to tell which, in four cases, and then dropped the order. Each case had a run in which it was wrong.

Now a mistake is cheap. A far order is ranked before a true one that is in force, unless the signed names of previous rounds lead from it to that one. It keeps its trips and its hold, and loses its closes.
Under a slow clock no other close follows from that, since the voters sign that they know of a later round.

A gateway whose clock is set back by over 5 s leaves all that is off to a person.

- **First try: end the permits.** Then not even a restore by hand could close, and each feeder needed a close by name. They are now held back, as after a lockout.
- **Not chosen: to hold closes while the host's clock differs.** The voters' word already stops them under a slow clock, and orders expire under a fast one. It only pages.
- **Added later: the voters' time.** It stands for a clock that is wrong, so that sheds are obeyed. See [IG5](bugs/IG5-fast-gateway-misses-a-shed-in-silence.md).
- **Not chosen: a step forward.** It cannot put two orders in the wrong sequence.

## 5. What differs is unknown

A breaker whose file differs from the signed table has no position. So no task is done by its contact, and nothing closes it. A sag still trips it by the old file.
