# IF3: a dead unit behind a slow converter kept a sound breaker from being read

State: open

Known issue (breaker): If a Modbus converter tries a dead unit for over 1.5 s, the other units on its bus go unread for that long twice a minute and at each trip for the dead one, and a breaker that is shed just then earns no permit. It pages. Set the converter to give up within a second.

Found by a model-run test of other people's devices, on real hosts.

- **How it showed.** A thermometer died on the bus of a sound breaker, and the converter tried it for 2.4 s each time. The breaker tripped up to 4.6 s late, earned no permit, and was not restored.
- **Cause.** The gateway rested for 1 s after its own timeout, while the converter was still trying.
- **Fix, for most of it.** A dead unit whose try has left the others unread for over 1.5 s is read only every 30 s. Its commands do not wait, and an answer to one ends that.
  On the fake clock the sound unit was unread for 100% of the time, and now is for under 8%.
- **What is left.** The tries themselves, and the trips of a breaker on the dead unit. A unit that is never tried is never found again, and no request calls a converter off.
- **Tests.** `TestDeadUnitThatTakesTheBusForLongIsTriedSeldomAndFoundAgain`. `TestDeadUnitThatTakesTheBusForLongNeverLeavesItsNeighbourUnread` is expected to fail.
- **Cost.** Such a unit is read again up to 30 s after it returns.
- **Not chosen.** To rest so after every dead unit. One that holds up nobody, or that died with its link, should be found again at once.
- **Tried.** Never to read such a unit again. The expected failure then passes, and the unit is not found when it returns.
- **The two runs.** The unit is still dead, or it is back. Nothing on a Modbus bus speaks unasked, so they look the same until a try. The first wants none, and the second wants one.
  What is left to try is to spare the permit: a read of the contact between the converter's try and the trip. That delays a sag's trip, and the trips for the dead unit would still hide the opening.
