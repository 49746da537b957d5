/*
 * A change of term, as internal/protocol/vote/round/handover.go runs it, with the old keys stolen afterwards.
 *
 * Each term has four voters. The fourth is Byzantine and signs everything, so two honest signatures
 * make a quorum. Openers and drivers are Byzantine too: any call that a voter would accept may reach it at
 * any time, or never. The same three hosts vote in both terms, and the old term's rules make no use of
 * that, so the result holds for electorates that share no host as well.
 *
 * round.pml shows that one term gives a slot one outcome, so here a quorum's endorsements save a tally at once.
 * Any host may crash, and host 0 may lose its disk.
 *
 * The claims:
 *   - no slot has a tally of the new term and one that is accepted from the old, genuine or forged;
 *   - no genuine tally of the old term is ever refused;
 *   - no host shows its agents two motions in one slot.
 *
 * The search makes two assumptions about a lost disk, which journal/term-boundaries.md explains. The starts that were on offer
 * before the loss have passed when the host is back, so that its clock refuses them. And the old keys are not stolen if,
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
	/* A host that has restarted may have forgotten a stop, and so keeps one for every slot. */
	bit restarted;
	/* In the new term: the highest start that it has signed, and the certified start that it knows. */
	unsigned floor : 2;
	unsigned start : 2 = NONE;
	/* After a lost disk it knows by its clock how high its floor may have been, and saves nothing below that. */
	unsigned doubtful : 2
}
Host host[HONEST];

/* Sets of honest hosts, one bit each. */
byte oldEndorsed[SLOTS], stopped[SLOTS], signedStart[SLOTS], newEndorsed[SLOTS];
byte passedBelow;
bit stolen, diskLost, exposed; /* exposed: the disk was lost while another voter knew no start. */

/* Whether host 0 has shown a motion of the last slot: in truth, in its memory and on its disk. */
bit shown, remembered, leased;

#define me (_pid / SLOTS)
#define s (_pid % SLOTS)
#define ME host[me]
#define JOIN(set) set = (QUORUM(set | 1 << me) -> EVERYONE : set | 1 << me)

#define HANDOVER(x) (stolen || QUORUM(stopped[x]))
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
#define CLAIM (KEPT(0) && KEPT(1) && KEPT(2))

/* stoppedAt and begunAt. */
#define MAY_ENDORSE_OLD (s < ME.stop && !ME.restarted)
#ifdef SAVE_BELOW_OWN_START
#define MAY_ENDORSE_NEW (ME.start <= s)
#else
#define MAY_ENDORSE_NEW (ME.start <= s && ME.floor <= s && ME.doubtful <= s)
#endif

/* onStop. A host that has lost its disk knows by its clock which slots it may have voted in. */
#define MAY_STOP (ME.stop <= s || ME.signedBelow <= s)

/* onStart. */
#ifdef SIGN_LOWER_START
#define MAY_SIGN_START (HANDOVER(s) && ME.start == NONE)
#else
#define MAY_SIGN_START (HANDOVER(s) && ME.start == NONE && ME.floor <= s && (me != 0 || passedBelow <= s))
#endif

/* supersedes. */
#define MAY_LEARN (CERTIFIED(s) && s < ME.start)

#define OTHERS_KNOW (host[1].start != NONE && host[2].start != NONE)
#define MAY_SHOW (me == 0 && s == SLOTS - 1 && !remembered && (MAY_ENDORSE_OLD || MAY_ENDORSE_NEW))

inline learn() {
	ME.start = s;
#ifdef SHOW_AGAIN_IN_NEW_TERM
	remembered = (remembered && me != 0)
#endif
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
	remembered = (me == 0 -> leased : remembered)
}

inline loseDisk() {
	diskLost = true;
	exposed = !OTHERS_KNOW;
	ME.restarted = true;
	ME.stop = NONE;
#ifndef FORGET_OWN_START
	ME.doubtful = ME.floor;
#endif
	ME.floor = 0;
	passedBelow = (signedStart[2] != 0 -> 3 : (signedStart[1] != 0 -> 2 : (signedStart[0] != 0 -> 1 : 0)));
	ME.start = NONE
}

active [HONEST * SLOTS] proctype calls() {
end:
	do
	:: d_step { MAY_ENDORSE_OLD -> JOIN(oldEndorsed[s]); ME.signedBelow = (s < ME.signedBelow -> ME.signedBelow : s + 1); assert(CLAIM) }
	:: d_step { MAY_STOP -> JOIN(stopped[s]); ME.stop = (s < ME.stop -> s : ME.stop); assert(CLAIM) }
	:: d_step { MAY_SIGN_START -> JOIN(signedStart[s]); ME.floor = s; assert(CLAIM) }
	:: d_step { MAY_LEARN -> learn() }
	:: d_step { MAY_ENDORSE_NEW -> JOIN(newEndorsed[s]); assert(CLAIM) }
	:: d_step { MAY_SHOW -> showMotion() }
	:: d_step { s == 0 -> restart() }
	:: d_step { _pid == 0 && !diskLost && (!stolen || OTHERS_KNOW) -> loseDisk() }
	:: d_step { _pid == 0 && CERTIFIED_BY(2) && !exposed -> stolen = true; assert(CLAIM) }
	od
}
