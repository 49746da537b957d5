/*
 * What a restarted voter needs from its referees, with four voters or, by -DVOTERS=5, with five. README.md says what it leaves out.
 *
 * One voter is Byzantine. It signs everything and shows nothing, so it needs no state. The opener is Byzantine too, and
 * opens one id in two slots whose rounds may overlap. The id has no date, or one that is no later than the first slot.
 * Any voter may restart. Disks are lost or restored one at a time: the operator takes the next once the last says that it is whole.
 *
 * The claims: the id gets a lock in at most one slot, and some honest disk always has a tally that was saved.
 */

#ifndef VOTERS
#define VOTERS 4
#endif
#define HONEST (VOTERS - 1)
#define QUORUM (2 * VOTERS / 3 + 1)
#ifdef COUNT_OWN_WORD
#define REFEREES (VOTERS - QUORUM + 1)
#else
#define REFEREES (VOTERS - QUORUM + 2)
#endif
#define LOSSES 2
#define NOBODY HONEST

#define me _pid
#define SELF (1 << me)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define WITH_LIAR(set, needed) (COUNT(set) + 1 >= needed)

/* Sets of honest voters, one bit each, by slot. These three are what has been sent, and last for ever. */
byte cast[2], endorsed[2], committed;
/* These are what voters hold: a motion, a note of an endorsement, a slot's round from before a restart, and the first slot's lock. */
byte seen[2], noted[2], recovering[2], holds;
/* These last until a restart. */
byte vouched, barred[2];
byte begun = 1, losses, doubter = NOBODY, answered;

#define SURE (doubter != me)
#define TAKEN(s) ((noted[1 - s] | recovering[1 - s]) & SELF)
#define MAY_VOTE(s) (s < begun && !(barred[s] & SELF) && !TAKEN(s))
#ifdef ENDORSE_AFTER_BALLOT
#define PROMISED(s) false
#else
#define PROMISED(s) (s == 0 && vouched & SELF)
#endif
#define MAY_ENDORSE(s) (MAY_VOTE(s) && WITH_LIAR(cast[s], QUORUM) && !PROMISED(s) && (SURE || WITH_LIAR(cast[s] & ~SELF, REFEREES)))
#define LOCK(s) WITH_LIAR(endorsed[s], QUORUM)

inline castBallot(s) {
	cast[s] = cast[s] | SELF;
	seen[s] = seen[s] | SELF;
	vouched = vouched | s * SELF
}

inline endorse(s) {
	endorsed[s] = endorsed[s] | SELF;
	noted[s] = noted[s] | SELF;
	seen[s] = seen[s] | SELF;
	assert(!LOCK(0) || !LOCK(1))
}

/* A restarted voter stays out of the slots that have begun. With its own disk it has forgotten nothing, so its doubt is left out. */
inline restart() {
	barred[0] = barred[0] | SELF;
	barred[1] = barred[1] | (begun - 1) * SELF;
	vouched = vouched & ~SELF
}

/* An empty disk is the worst of the old ones. */
inline loseDisk() {
	restart();
	losses++;
	doubter = me;
	answered = 0;
	seen[0] = seen[0] & ~SELF;
	seen[1] = seen[1] & ~SELF;
	noted[0] = noted[0] & ~SELF;
	noted[1] = noted[1] & ~SELF;
	recovering[0] = recovering[0] & ~SELF;
	recovering[1] = recovering[1] & ~SELF;
	holds = holds & ~SELF;
	assert(!WITH_LIAR(committed, QUORUM) || holds != 0)
}

inline showRound(s) {
	if
#ifdef HEED_ONLY_TALLIES
	:: (noted[s] | recovering[s]) & SELF ->
#else
	:: seen[s] & SELF ->
#endif
		seen[s] = seen[s] | 1 << doubter;
		recovering[s] = recovering[s] | barred[s] & 1 << doubter
	:: else
	fi
}

inline answer() {
	answered = answered | SELF;
	showRound(0);
	showRound(1);
	holds = holds | (holds >> me & 1) << doubter
}

/* The operator takes a second disk only when the first round is over, as any time between two replacements allows. */
#define MAY_LOSE (doubter == NOBODY && losses < LOSSES && (losses == 0 || over))
bit over;

active [HONEST] proctype voter() {
end:
	do
	:: d_step { begun == 1 -> begun = 2 }
	:: d_step { !over && losses == 0 && WITH_LIAR(committed, QUORUM) -> over = true }
	:: d_step { MAY_VOTE(0) -> castBallot(0) }
	:: d_step { MAY_VOTE(1) -> castBallot(1) }
	:: d_step { MAY_ENDORSE(0) -> endorse(0) }
	:: d_step { MAY_ENDORSE(1) -> endorse(1) }
	:: d_step { !over && LOCK(0) && !(barred[0] & SELF) -> committed = committed | SELF; holds = holds | SELF; seen[0] = seen[0] | SELF }
	:: d_step { me == 1 -> restart() }
	:: d_step { MAY_LOSE -> loseDisk() }
	:: d_step { doubter != NOBODY && SURE && !(answered & SELF) -> answer() }
	:: d_step { !SURE && WITH_LIAR(answered, REFEREES) -> doubter = NOBODY; answered = 0 }
	od
}
