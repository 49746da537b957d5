/*
 * Pruning one saved slot, as internal/protocol/vote/history runs it, while disks are replaced one at a time.
 *
 * There are four voters. The fourth is Byzantine: it signs everything and denies all that it holds, so two honest
 * signatures make a quorum, and one makes a third. Voters 0 and 1 have the tally. Voter 2 was cut off,
 * and has seen the motion or nothing. Any call may reach any voter at any time, or never.
 *
 * To hold the tally is to hold its record or its lock: a host that catches up copies either.
 * A voter deletes only under a mark that a quorum has synced. Whose word it needs besides does not matter to the claim.
 *
 * Any voter may get an empty or an old disk, any number of times, once all have caught up after the last.
 *
 * The claim: the slot is never certified as failed, and never called empty.
 */

#define HONEST 3
#define EVERYONE 7
#define QUORUM(set) (((set) & ((set) - 1)) != 0)

/* What a voter holds of the slot. */
#define NOTHING 0
#define MOTION 1
#define TALLY 2

typedef Voter {
	unsigned holds : 2;
	/* The slot is below its mark. */
	bit marked;
	bit restarted;
	/* The voters whose marks and outcomes it has still to fetch, and those whose answers it needs before it closes. */
	unsigned unheard : 3;
	unsigned unanswered : 3
}
Voter voter[HONEST];

/* claimed is the first certificate: an honest voter has seen the archive. Those that have synced it make the second. */
bit begun, claimed;
byte synced, failed, pledged;

#define me _pid
#define ME voter[me]
#define OTHERS (EVERYONE & ~(1 << me))
#define OTHER(k) ((me + k) % HONEST)
#define CAUGHT_UP (voter[0].unheard + voter[1].unheard + voter[2].unheard == 0)

#ifdef CLOSE_BELOW_MARK
#define ANSWERS(v) true
#else
#define ANSWERS(v) (!voter[v].marked)
#endif

/* A closer can fail the slot only by the word of voters that show no lock, and that have recovered. */
#define MAY_FAIL (ANSWERS(me) && ME.holds != TALLY && ME.unanswered == 0)

#ifdef PLEDGE_BELOW_MARK
#define MAY_PLEDGE (ME.holds == NOTHING && ME.unheard == 0)
#else
#define MAY_PLEDGE (ME.holds == NOTHING && ME.unheard == 0 && !ME.marked)
#endif

/* A reader wants one pledge more than a quorum if a voter that pledged has restarted. */
#define RESTARTED (voter[0].restarted | voter[1].restarted << 1 | voter[2].restarted << 2)
#define EMPTY (pledged == EVERYONE || QUORUM(pledged) && (pledged & RESTARTED) == 0)

#ifdef DELETE_UNCERTIFIED
#define MAY_DELETE claimed
#else
#define MAY_DELETE QUORUM(synced)
#endif

/* A host that deletes has the certificate that lets it. */
inline delete() {
	ME.holds = NOTHING;
#ifndef DELETE_UNCERTIFIED
	ME.marked = true
#endif
}

/* It drops an open slot, and keeps a tally until it may delete. */
inline takeMark() {
	ME.marked = true;
	ME.holds = (ME.holds == TALLY -> TALLY : NOTHING)
}

inline catchUpFrom(v) {
	ME.unheard = ME.unheard & ~(1 << v);
	ME.holds = (voter[v].holds == TALLY -> TALLY : ME.holds);
#ifndef MARK_DIES_WITH_DISK
	if
	:: voter[v].marked -> takeMark()
	:: else
	fi
#endif
}

inline recoverFrom(v) {
	ME.unanswered = ME.unanswered & ~(1 << v);
	ME.holds = (voter[v].holds == TALLY -> TALLY : ME.holds)
}

inline replaceDisk(with) {
	ME.holds = with;
	ME.marked = false;
	ME.restarted = true;
	ME.unheard = OTHERS;
	ME.unanswered = OTHERS
}

active [HONEST] proctype calls() {
end:
	do
	:: d_step { !begun && me == 0 -> voter[0].holds = TALLY; voter[1].holds = TALLY; begun = true }
	:: d_step { begun && ME.holds == NOTHING && !ME.marked -> ME.holds = MOTION }
	:: d_step { begun -> claimed = true }
	:: d_step { claimed -> takeMark(); synced = synced | 1 << me }
	:: d_step { MAY_DELETE -> delete() }
	:: d_step { begun && CAUGHT_UP -> replaceDisk(NOTHING) }
	:: d_step { begun && CAUGHT_UP -> replaceDisk(MOTION) }
	:: d_step { ME.unheard & 1 << OTHER(1) -> catchUpFrom(OTHER(1)) }
	:: d_step { ME.unheard & 1 << OTHER(2) -> catchUpFrom(OTHER(2)) }
	:: d_step { ME.unanswered & 1 << OTHER(1) && ANSWERS(OTHER(1)) -> recoverFrom(OTHER(1)) }
	:: d_step { ME.unanswered & 1 << OTHER(2) && ANSWERS(OTHER(2)) -> recoverFrom(OTHER(2)) }
	:: d_step { begun && MAY_FAIL -> failed = failed | 1 << me; assert(!QUORUM(failed)) }
	:: d_step { begun && MAY_PLEDGE -> pledged = pledged | 1 << me; assert(!EMPTY) }
	od
}
