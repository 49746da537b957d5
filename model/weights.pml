/*
 * Voters of uneven weight: 4 to 6 of them, by -DVOTERS, with 1, 2 or 4 agents each. README.md says what it leaves out.
 *
 * A quorum needs over two thirds of the hosts and of the agents, but referees are counted by hosts alone. The search first draws the weights, and then one of two stories.
 *
 * In the first, liars sign everything and show nothing. The honest commit to the opener's lock, report to a closer, and answer one that restarts.
 * The liars are under a third of the hosts, and that one may have an old disk. Or they are under a third of the agents, and it counts among them if it has.
 * The claim: no quorum commits to the tally while another reports no lock, which would let a closer fail the slot.
 *
 * In the second, an honest opener calls a tally saved. Any voters are then lost that leave a quorum, and all the rest lose power.
 * The claim: one of those has the record, or they are each other's referees, and so can use their locks.
 */

#ifndef VOTERS
#define VOTERS 4
#endif
#define EVERYONE ((1 << VOTERS) - 1)
#define LEFT_OUT(all) (((all) - 1) / 3)

byte weight[6];
#define HAS(set, i) ((set) >> (i) & 1)
#define WEIGHS(set, i) (HAS(set, i) * weight[i])
#define SUM(term, set) (term(set, 0) + term(set, 1) + term(set, 2) + term(set, 3) + term(set, 4) + term(set, 5))
#define HOSTS(set) SUM(HAS, set)
#define AGENTS(set) SUM(WEIGHS, set)
byte agents;
#define QUORUM(set) (3 * HOSTS(set) > 2 * VOTERS && 3 * AGENTS(set) > 2 * agents)

#define MEET_BY_HOSTS(set) (3 * (HOSTS(set) - LEFT_OUT(VOTERS)) >= VOTERS)
#define MEET_BY_AGENTS(set) (3 * (AGENTS(set) - LEFT_OUT(agents)) >= agents)
#if defined(ANY_QUORUM_REFEREES)
#define MEET(set) true
#elif defined(REFEREES_BY_EITHER)
#define MEET(set) (MEET_BY_HOSTS(set) || MEET_BY_AGENTS(set))
#elif defined(REFEREES_BY_BOTH)
#define MEET(set) (MEET_BY_HOSTS(set) && MEET_BY_AGENTS(set))
#else
#define MEET(set) MEET_BY_HOSTS(set)
#endif
#define REFEREES(set, asker) (QUORUM((set) | (asker)) && MEET((set) & ~(asker)))

#ifdef SAVE_UNKEPT
#define NEEDS_KEEPING false
#else
#define NEEDS_KEEPING (VOTERS % 3 == 1)
#endif
#ifdef SAVE_ON_ONE_DISK
#define KEPT (kept != 0)
#else
#define KEPT (!QUORUM(EVERYONE & ~kept))
#endif

#ifdef OLD_DISK_BESIDE_LIGHT_LIARS
#define FAULTY(forgets) liars
#else
#define FAULTY(forgets) (liars | (forgets))
#endif
#define TOLERATED(forgets) (3 * HOSTS(liars) < VOTERS || 3 * AGENTS(FAULTY(forgets)) < agents)

mtype = { Drawing, Closing, Saving, Saved };
mtype story = Drawing;
byte drawn;

/* Sets of voters. The first two are what has been sent, and last for ever. */
byte committed, reportedNone, liars, locked, leftView0, restarted, answered, kept, lost;
bool recovering, shownLock, forgot;

#define SELF (1 << _pid)
#define HONEST (story == Closing && !(liars & SELF))
#define MAY_SIGN (HONEST && !(recovering && restarted == SELF))
#define ONE_OUTCOME (!QUORUM(committed | liars) || !QUORUM(reportedNone | liars))

/* A voter that answers anybody has left the opener's view. So has one that restarts. */
inline restart() {
	restarted = SELF;
	recovering = true;
	leftView0 = leftView0 | SELF
}

inline recover() {
	recovering = false;
	locked = locked | shownLock * SELF;
#ifdef NEVER_HELPED_BY_LIGHT_REFEREES
	assert(!(forgot && shownLock && QUORUM(committed | liars) && !MEET_BY_AGENTS(answered | liars)));
#endif
#ifdef NEVER_BESIDE_LIGHT_LIARS
	assert(!(forgot && QUORUM(committed | liars) && 3 * HOSTS(liars) >= VOTERS));
#endif
	answered = 0;
	shownLock = false
}

/* The switches that begin with NEVER claim that something does not happen, so each must break. They show that the search gets there. */
#ifdef NEVER_FAILED
#define CLAIM (!(restarted & reportedNone) || !QUORUM(reportedNone | liars))
#else
#define CLAIM ONE_OUTCOME
#endif
#ifdef NEVER_SAVED_UNEVEN
#define OUTLASTS (lost == 0 || weight[0] == weight[VOTERS - 1])
#else
#define OUTLASTS ((kept & ~lost) != 0 || REFEREES(EVERYONE & ~lost, SELF))
#endif

/* Weights rise with the voters' numbers, since the voters are otherwise alike. */
#define MAY_WEIGH(w) (story == Drawing && drawn == _pid && (_pid == 0 || weight[(_pid + 5) % 6] <= w))
inline weigh(w) {
	weight[_pid] = w;
	agents = agents + w;
	drawn++
}
#define WEIGHED (story == Drawing && drawn == VOTERS)

active [VOTERS] proctype voter() {
end:
	do
	:: d_step { MAY_WEIGH(1) -> weigh(1) }
	:: d_step { MAY_WEIGH(2) -> weigh(2) }
	:: d_step { MAY_WEIGH(4) -> weigh(4) }
	:: d_step { WEIGHED -> liars = liars | SELF }
	:: d_step { WEIGHED && TOLERATED(0) -> story = Closing }
	:: d_step { WEIGHED && liars == 0 -> story = Saving }

	:: d_step { MAY_SIGN && !(leftView0 & SELF) -> committed = committed | SELF; locked = locked | SELF; assert(CLAIM) }
	:: d_step { MAY_SIGN && !(locked & SELF) -> reportedNone = reportedNone | SELF; leftView0 = leftView0 | SELF; assert(CLAIM) }
	:: d_step { HONEST && restarted == 0 -> restart() }
	:: d_step { HONEST && restarted == 0 && TOLERATED(SELF) && locked & SELF -> restart(); forgot = true; locked = locked & ~SELF }
	:: d_step { MAY_SIGN && recovering -> answered = answered | SELF; leftView0 = leftView0 | SELF; shownLock = shownLock || locked & SELF }
	:: d_step { HONEST && !MAY_SIGN && REFEREES(answered | liars, SELF) -> recover() }

	:: d_step { story == Saving && NEEDS_KEEPING -> kept = kept | SELF }
	:: d_step { story == Saving && (!NEEDS_KEEPING || KEPT) -> story = Saved }
	:: d_step { story == Saved && QUORUM(EVERYONE & ~(lost | SELF)) -> lost = lost | SELF }
	:: d_step { story == Saved && !(lost & SELF) -> assert(OUTLASTS) }
	od
}
