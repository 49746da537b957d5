/*
 * A change of term, as internal/protocol/vote/term/handover.go runs it, with the old keys stolen afterwards.
 *
 * Each term has four voters. The fourth is Byzantine and signs everything, so two honest signatures
 * make a quorum. Openers and drivers are Byzantine too: any call that a voter would accept may reach it at
 * any time, or never. The same three hosts vote in both terms, and the old term's rules make no use of
 * that, so the result holds for electorates that share no host as well.
 *
 * round.pml shows that one term gives a slot one outcome, so here a quorum's endorsements save a tally at once.
 * Host 0 may crash, and may lose its disk. The search leaves out what only ties the attacker's hands: votes in any slot
 * but the contested one, which it guesses first; signatures that a certificate does not need; and crashes of the others.
 *
 * The claims:
 *   - no slot has a tally of the new term and one that is accepted from the old, genuine or forged;
 *   - no genuine tally of the old term is ever refused;
 *   - until the old keys are stolen, no slot with a tally of the old term is ceded to the new one, which would fail it;
 *   - no host shows its agents two motions in one slot;
 *   - no host stops while the new term has no quorum.
 *
 * A host that has lost its disk knows by its clock which starts were on offer before, and refuses them.
 * The search makes one assumption, which journal/term-boundaries.md explains. The old keys are not stolen if,
 * at the loss, another voter has never heard of the new term's start: those two and the liar could certify a second one.
 */

#define SLOTS 3
#define NONE SLOTS /* As a stop or a start. */
#define HONEST 3
#define EVERYONE 7
#define QUORUM(set) (((set) & ((set) - 1)) != 0)

typedef Host {
	/* In the old term: the slot after its last endorsement, and the slot at which it has stopped. */
	unsigned signedBelow : 2;
	unsigned stop : 2 = NONE;
	/* A host that has restarted may have forgotten its stop, and so votes in no slot of the old term until it is released. */
	bit restarted;
	/* In the new term: the first and the highest start that it has signed, and the certified start that it knows. */
	unsigned first : 2 = NONE;
	unsigned floor : 2;
	unsigned start : 2 = NONE;
	/* After a lost disk it knows by its clock how high its floor may have been, and saves nothing below that. */
	unsigned doubtful : 2
}
Host host[HONEST];

/* Sets of honest hosts, one bit each. */
byte oldEndorsed[SLOTS], signedStart[SLOTS], newEndorsed[SLOTS];
byte passedBelow, contested = NONE;
bit ceded;
bit stolen, diskLost, exposed; /* exposed: the disk was lost while another voter knew no start. */

/* Whether host 0 has shown a motion of the contested slot: in truth, in its memory and on its disk. */
bit shown, remembered, leased;
/* The search guesses too which claim it attacks: that on motions, or the others. */
bit motions;
/* Whether a quorum of the new term has signed that it is there. The old term's own readiness only ties the attacker's hands. */
bit ready;
/* The slots at which host 0 has signed stops that it no longer keeps to, one bit each. */
byte goneBackOn;

#define me (_pid / SLOTS)
#define s (_pid % SLOTS)
#define ME host[me]
#define JOIN(set) set = (QUORUM(set | 1 << me) -> EVERYONE : set | 1 << me)

/* A host that has stopped at a slot signs a stop at any later one too. */
#define HANDOVER(x) (stolen || (host[0].stop <= x || goneBackOn >> x & 1) + (host[1].stop <= x) + (host[2].stop <= x) >= 2)
#define CERTIFIED(x) QUORUM(signedStart[x])
#define CERTIFIED_AFTER(x) (x < 1 && CERTIFIED(1) || x < 2 && CERTIFIED(2))
#define CERTIFIED_BY(x) (CERTIFIED(0) || x >= 1 && CERTIFIED(1) || x >= 2 && CERTIFIED(2))

/* tally.Boundaries.Judge. The attacker shows whichever certificate suits it. */
#if defined(ENDED_TERM_HAS_A_SAY)
#define ACCEPTED(x) true
#define REFUSED(x) false
#elif defined(OWN_STOP_ENDS_TERM)
#define ACCEPTED(x) CERTIFIED_AFTER(x)
#define REFUSED(x) (HANDOVER(0) || x >= 1 && HANDOVER(1) || x >= 2 && HANDOVER(2))
#else
#define ACCEPTED(x) CERTIFIED_AFTER(x)
#define REFUSED(x) CERTIFIED_BY(x)
#endif

#define OLD_SAVED(x) QUORUM(oldEndorsed[x])
#define ONE_OUTCOME(x) (!QUORUM(newEndorsed[x]) || !OLD_SAVED(x) && !(stolen && ACCEPTED(x)))
#define KEPT(x) (ONE_OUTCOME(x) && !(OLD_SAVED(x) && REFUSED(x)))
#define CLAIM (KEPT(0) && KEPT(1) && KEPT(2) && !(ceded && OLD_SAVED(contested)))

/* stoppedAt and begunAt. */
#define MAY_ENDORSE_OLD (s < ME.stop && !ME.restarted)
#ifdef SAVE_BELOW_OWN_START
#define MAY_ENDORSE_NEW (ME.start <= s)
#else
#define MAY_ENDORSE_NEW (ME.start <= s && ME.floor <= s && ME.doubtful <= s)
#endif

/* onStop. A host that has lost its disk knows by its clock which slots it may have voted in. */
#ifdef STOP_WITHOUT_READINESS
#define MAY_STOP (s < ME.stop && ME.signedBelow <= s)
#else
#define MAY_STOP (s < ME.stop && ME.signedBelow <= s && ready)
#endif

/* voteOn and promiseNoStop. Host 0 knows by its clock that it can have signed stops up to slot s only. */
#ifdef RELEASE_UNASKED
#define OTHERS_GO_ON true
#elif defined(RELEASE_BY_QUORUM)
#define OTHERS_GO_ON (s < host[1].stop || s < host[2].stop)
#else
#define OTHERS_GO_ON (s < host[1].stop && s < host[2].stop)
#endif
#define STOP_USED_AFTER(x) (x < 1 && signedStart[1] != 0 || x < 2 && signedStart[2] != 0 || ceded && x < contested)
#define MAY_BE_RELEASED (me == 0 && ME.restarted && (ME.stop == NONE || ME.stop <= s && !STOP_USED_AFTER(s)) && OTHERS_GO_ON)

/* onStart. */
#ifdef SIGN_LOWER_START
#define MAY_SIGN_START (HANDOVER(s) && ME.start == NONE)
#else
#define MAY_SIGN_START (HANDOVER(s) && ME.start == NONE && (ME.first == NONE || ME.first <= s) && (me != 0 || passedBelow <= s))
#endif

/* cedes: the old term's stop hands over each slot up to a later start. */
#ifdef CEDE_WITHOUT_STOP
#define MAY_CEDE (s < ME.start && ME.start != NONE)
#else
#define MAY_CEDE (s < ME.start && ME.start != NONE && HANDOVER(s))
#endif

/* supersedes. */
#define MAY_LEARN (CERTIFIED(s) && s < ME.start)

#define OTHERS_KNOW (host[1].start != NONE && host[2].start != NONE)
#define MAY_SHOW (motions && me == 0 && s == contested && !remembered && (MAY_ENDORSE_OLD || MAY_ENDORSE_NEW))

inline learn() {
	ME.start = s;
#ifdef SHOW_AGAIN_IN_NEW_TERM
	remembered = (remembered && me != 0)
#endif
}

inline signStart() {
	JOIN(signedStart[s]);
	ME.first = (ME.first == NONE -> s : ME.first);
	ME.floor = (s < ME.floor -> ME.floor : s)
}

inline showMotion() {
	assert(!shown);
	shown = true;
	remembered = true;
#ifndef SHOW_BEFORE_SYNC
	leased = true
#endif
}

inline restart() {
	ME.restarted = true;
	remembered = leased
}

/* A start with a voucher loses what was not synced, such as a certified start under which the host has not voted. Its doubts stay: to drop them is RELEASE_UNASKED. */
inline resume() {
	ME.start = (newEndorsed[contested] & 1 -> ME.start : NONE);
	remembered = leased
}

inline release() {
	host[1].signedBelow = (s < host[1].signedBelow -> host[1].signedBelow : s + 1);
	host[2].signedBelow = (s < host[2].signedBelow -> host[2].signedBelow : s + 1);
	goneBackOn = goneBackOn | (ME.stop == NONE -> 0 : (2 << s) - (1 << ME.stop));
	ME.stop = NONE;
	ME.restarted = false
}

inline loseDisk() {
	diskLost = true;
	exposed = !OTHERS_KNOW;
	ME.restarted = true;
#ifndef FORGET_OWN_START
	ME.doubtful = ME.floor;
#endif
	ME.floor = 0;
	ME.first = NONE;
	passedBelow = (signedStart[2] != 0 -> 3 : (signedStart[1] != 0 -> 2 : (signedStart[0] != 0 -> 1 : 0)));
	ME.start = NONE
}

active [HONEST * SLOTS] proctype calls() {
end:
	do
	:: d_step { contested == NONE && me < 2 -> contested = s; motions = me }
	:: d_step { !motions && s == contested && MAY_ENDORSE_OLD && !OLD_SAVED(s) -> JOIN(oldEndorsed[s]); ME.signedBelow = (s < ME.signedBelow -> ME.signedBelow : s + 1); assert(CLAIM) }
	:: d_step { contested != NONE && _pid == 0 && !ready -> ready = true }
	:: d_step { contested != NONE && MAY_STOP && !HANDOVER(s) -> ME.stop = s; assert(ready && CLAIM) }
	:: d_step { contested != NONE && MAY_SIGN_START && !CERTIFIED(s) -> signStart(); assert(CLAIM) }
	:: d_step { !motions && !stolen && s == contested && MAY_CEDE -> ceded = true; assert(CLAIM) }
	:: d_step { MAY_LEARN -> learn() }
	:: d_step { !motions && s == contested && MAY_ENDORSE_NEW -> JOIN(newEndorsed[s]); assert(CLAIM) }
	:: d_step { !motions && MAY_BE_RELEASED -> release() }
	:: d_step { MAY_SHOW -> showMotion() }
	:: d_step { contested != NONE && _pid == 0 && !stolen -> resume() }
	:: d_step { motions && _pid == 0 -> restart() }
	:: d_step { contested != NONE && _pid == 0 && !diskLost && (!stolen || OTHERS_KNOW) -> loseDisk() }
	:: d_step { contested != NONE && !motions && _pid == 0 && CERTIFIED_BY(2) && !exposed -> stolen = true; assert(CLAIM) }
	od
}
