/*
 * One id on both sides of a handover between electorates that share no host. README.md says what it leaves out.
 *
 * Each has three honest voters, and one that signs everything and shows nothing. The old term's last slot has two motions, of which
 * one carries the id, and is still open when the new term begins. A new voter first copies from a quorum of the old.
 *
 * The claim: the id is not endorsed by a quorum of each term.
 */

#define HONEST 3
#define ID 1
#define RIVAL 2
#define me _pid
#define SELF (1 << me)
#define QUORUM(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) >= 2)

/* An old voter holds one motion, which it shows. The other variables are sets of voters. */
byte holds[HONEST], follows, sealed, endorsedOld;
/* A new voter has heard some old ones, and may leave the id to their round. */
byte heard[HONEST], first[HONEST], leaves, endorsedNew;

#ifdef FOLLOW_AFTER_SEAL
#define MAY_FOLLOW(m) (!(follows & SELF) && (!(sealed & SELF) || holds[me] != 0))
#else
#define MAY_FOLLOW(m) (!(follows & SELF) && (!(sealed & SELF) || holds[me] == m))
#endif

#if defined(LEAVE_ONLY_TO_A_TALLY)
#define LEAVES(old) (endorsedOld & 1 << old)
#elif defined(KEEP_ONLY_THE_FIRST)
#define LEAVES(old) (first[me] == ID)
#else
#define LEAVES(old) (holds[old] == ID)
#endif

inline copy(old) {
	sealed = sealed | 1 << old;
	heard[me] = heard[me] | 1 << old;
	first[me] = (first[me] -> first[me] : holds[old]);
	leaves = leaves | (LEAVES(old) -> SELF : 0)
}

/* Each process plays one voter of each term. */
active [HONEST] proctype voters() {
end:
	do
	:: d_step { holds[me] == 0 && !(sealed & SELF) -> holds[me] = ID }
	:: d_step { holds[me] == 0 && !(sealed & SELF) -> holds[me] = RIVAL }
	:: d_step { MAY_FOLLOW(ID) -> holds[me] = ID; follows = follows | SELF }
	:: d_step { MAY_FOLLOW(RIVAL) -> holds[me] = RIVAL; follows = follows | SELF }
	:: d_step { follows & SELF && holds[me] == ID -> endorsedOld = endorsedOld | SELF }
	:: d_step { copy(0) }
	:: d_step { copy(1) }
	:: d_step { copy(2) }
	:: d_step { QUORUM(heard[me]) && !(leaves & SELF) -> endorsedNew = endorsedNew | SELF }
	:: assert(!QUORUM(endorsedOld) || !QUORUM(endorsedNew))
	od
}
