/*
 * One slot of one authority with four voters or five, as internal/protocol/vote/agreement runs it: the opener's
 * view, the view change, and recovery after a restart. README.md says what it leaves out.
 *
 * The last voter is Byzantine and signs everything, so it needs no state, and all honest
 * signatures but one make a quorum. Two honest voters complete the referees. The opener and every closer are Byzantine too: any
 * call that voters would accept may reach any of them at any time, or never. Replies
 * are kept for ever. Any voter may crash, and voter 0 may come back with an old disk.
 * Five voters bear that with no recovery at all, so there voter 0 loses its whole disk, and voter 1 its own once the first has recovered.
 *
 * The claim: once a quorum has committed to a value in some view, no other value has a
 * lock in that view or a later one. Every outcome rests on a lock, so no slot has two.
 *
 * The search leaves out what cannot help the attacker. It first guesses the decisive view,
 * and the contested one in which the claim is first broken. Higher locks and views only tie
 * a closer's hands, so voters commit only in the decisive view, get no call whose reply would
 * be of no use, and are shown the lowest lock that ends their recovery. With no commitment
 * in them, other closers' views back no value that the opener's does not, so nobody endorses there.
 * Two values are endorsed in one view only if it is both the decisive and the contested one.
 */

#define VIEWS 4 /* The opener's view 0, and three of the closers'. */
#ifndef RESTARTS
#define RESTARTS 2
#endif

/* Five voters have too many states for a whole search, so these two narrow it. */
#ifndef LAST_DECISIVE
#define LAST_DECISIVE (VIEWS - 1)
#endif
#ifndef LAST_VIEW
#define LAST_VIEW (VIEWS - 1)
#endif
#ifndef VOTERS
#define VOTERS 4
#endif
#if VOTERS == 4
#define HONEST 3
#define COUNT(test) (test(0) + test(1) + test(2))
#define MAY_CRASH true
#define FORGETFUL (me == 0)
#else
#define HONEST 4
#define COUNT(test) (test(0) + test(1) + test(2) + test(3))
#define MAY_CRASH false
#define FORGETFUL (me == restarts && !voter[0].recovering)
#endif
#define EVERYONE ((1 << HONEST) - 1)
#define SEVERAL(set) (((set) & ((set) - 1)) != 0)

#ifdef FEWER_REFEREES
#define REFEREES 1
#else
#define REFEREES 2
#endif

#ifdef SMALL_QUORUM
#define QUORUM(set) ((set) != 0)
#else
#define QUORUM(set) (!SEVERAL(EVERYONE ^ (set)))
#endif

#define FAILURE 0 /* Values 1 and 2 are two tallies that the opener has signed. */
#define VALUES 3

/*
 * A lock's rank is its view plus one, and 0 is no lock. A voter keeps only the rank,
 * since closers may show any lock of that rank. Ranks heard are kept plus one, so that 0 is silence.
 */
typedef Voter {
	unsigned view : 2;
	unsigned rank : 3;
	unsigned syncedView : 2;
	unsigned syncedRank : 3;
	bit hasEndorsed; /* In this view. It is never stored. */
	bit recovering;
	/* The view in which it will recover, guessed at the restart, and the others' answers to its nonce. */
	unsigned recoversIn : 3;
	unsigned firstAnswers : 4;
	byte secondAnswer[HONEST]
}
Voter voter[HONEST];

/* Sets of honest voters, one bit each. */
byte endorsed[VIEWS * VALUES];
byte committed[VALUES];
byte entered[VIEWS]; /* Those who sent a view change or an answer. */
/* The lowest rank that a quorum's view changes can show, and the single view changes that are lower still. */
byte lowest[VIEWS];
byte changed[VIEWS * HONEST];

byte restarts;
byte decisive = VIEWS, contested = VIEWS; /* VIEWS until they are guessed. */
hidden byte i;

/* There is a process for each voter and view. It takes that view's calls. */
#define me (_pid / VIEWS)
#define v (_pid % VIEWS)
#define ME voter[me]
#define ENDORSED(w, x) endorsed[(w) * VALUES + (x)]
#define CHANGED(h) changed[v * HONEST + (h)]
#define LOCK(w, x) QUORUM(ENDORSED(w, x))
#define JOIN(set) set = (QUORUM(set | 1 << me) -> EVERYONE : set | 1 << me)
#define LOWER(heard, than) ((than) == 0 || (heard) < (than))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define BEGUN (contested < VIEWS)
#define OPEN (BEGUN && v >= ME.view && v <= contested)
#define VOTING (v == 0 || v == decisive || v == contested)

#define WANTS_ENTRY (v < contested && !(entered[v] & 1 << me))
#define WANTS_CHANGE (VOTING && !ME.recovering && LOWER(ME.rank + 1, CHANGED(me)) && LOWER(ME.rank + 1, lowest[v]))
#define WANTS_FIRST(h) (h != me && voter[h].recoversIn == v + 1 && !(voter[h].firstAnswers & 1 << me))
#define WANTS_SECOND(h) (h != me && voter[h].recoversIn == v && LOWER(ME.rank + 1, voter[h].secondAnswer[me]))
#define WANTS_ANSWER(h) (WANTS_FIRST(h) || WANTS_SECOND(h))
#define MAY_POLL (OPEN && v > 0 && (v == 1 || QUORUM(entered[v - 1])) && \
	(WANTS_ENTRY || WANTS_CHANGE || COUNT(WANTS_ANSWER) > 0))

/* A closer must propose a lock as high as its view changes show. Only if that shows none may it propose failure. */
#define BACKED(w, x) (w < v && lowest[v] <= w + 2 && LOCK(w, x))
#define PROPOSABLE(x) (lowest[v] != 0 && (x == FAILURE && lowest[v] == 1 || BACKED(0, x) || BACKED(1, x) || BACKED(2, x)))
/* The two tallies are alike, so the first to be endorsed is called 1. */
#define SIGNED_TALLY(x) (x == 1 || x == 2 && ENDORSED(0, 1) != 0)
#define MAY_ENDORSE(x) (OPEN && VOTING && !ME.recovering && !(ME.hasEndorsed && ME.view == v) && !LOCK(v, x) && \
	(v == decisive && v == contested || ENDORSED(v, (x + 1) % VALUES) + ENDORSED(v, (x + 2) % VALUES) == 0) && \
	(v == 0 -> SIGNED_TALLY(x) : PROPOSABLE(x)))

#define MAY_COMMIT(x) (v == decisive && OPEN && !ME.recovering && LOCK(v, x) && !QUORUM(committed[x]) && (v > 0 || ME.rank == 0))

/* The call that ends recovery carries its referees' two answers, and a lock as high as the second answers show. */
#define SECOND(h, most) (ME.secondAnswer[h] != 0 && ME.secondAnswer[h] <= (most) + 1)
#define SECOND_BELOW_VIEW(h) SECOND(h, v)
#define SECOND_WITHIN_RANK(h) SECOND(h, ME.rank)
#define MAY_RECOVER (OPEN && ME.recovering && ME.recoversIn == v && ME.firstAnswers == EVERYONE && COUNT(SECOND_BELOW_VIEW) >= REFEREES)

#define LOCKED_SINCE(x) (LOCK(3, x) || decisive <= 2 && LOCK(2, x) || decisive <= 1 && LOCK(1, x) || decisive == 0 && LOCK(0, x))
#define KEPT(x) (!QUORUM(committed[x]) || !LOCKED_SINCE((x + 1) % VALUES) && !LOCKED_SINCE((x + 2) % VALUES))
#define CLAIM (KEPT(0) && KEPT(1) && KEPT(2))

inline sync() {
	ME.syncedView = ME.view;
	ME.syncedRank = ME.rank
}

inline enter() {
	ME.hasEndorsed = (ME.hasEndorsed && ME.view == v);
	ME.view = v
}

#define SHOWS_AT_MOST_I(h) ((CHANGED(h) != 0 && CHANGED(h) <= i) << h)

inline sendViewChange() {
	CHANGED(me) = ME.rank + 1;
	for (i : 1 .. VIEWS + 1) {
		if
		:: QUORUM(COUNT(SHOWS_AT_MOST_I)) && LOWER(i, lowest[v]) -> lowest[v] = i
		:: else
		fi
	}
	for (i : 0 .. HONEST - 1) {
		CHANGED(i) = (LOWER(CHANGED(i), lowest[v]) -> CHANGED(i) : 0)
	}
}

/* A poll gets an answer to every nonce there is, and a view change unless the voter is recovering. */
inline answerPoll() {
	enter();
#ifndef UNSYNCED_VIEW_CHANGE
	sync();
#endif
	if
	:: WANTS_ENTRY -> JOIN(entered[v])
	:: else
	fi;
	for (i : 0 .. HONEST - 1) {
		if
		:: WANTS_FIRST(i) -> voter[i].firstAnswers = (REFEREES == 1 || voter[i].firstAnswers != 0 -> EVERYONE : 1 << me)
		:: WANTS_SECOND(i) -> voter[i].secondAnswer[me] = ME.rank + 1
		:: else
		fi
	}
	if
	:: WANTS_CHANGE -> sendViewChange()
	:: else
	fi;
	skip /* A d_step cannot end in a loop. */
}

inline endorse(x) {
	enter();
	sync();
#ifndef ENDORSE_TWICE
	ME.hasEndorsed = (v == decisive);
#endif
	JOIN(ENDORSED(v, x));
	assert(CLAIM)
}

inline commit(x) {
	enter();
	ME.rank = v + 1;
#ifndef COMMIT_BEFORE_SYNC
	sync();
#endif
	JOIN(committed[x]);
	assert(CLAIM)
}

inline setRecovery(on) {
	ME.recovering = on;
	ME.recoversIn = 0;
	ME.firstAnswers = 0;
	for (i : 0 .. HONEST - 1) {
		ME.secondAnswer[i] = 0
	}
	skip
}

inline recover() {
	do
	:: COUNT(SECOND_WITHIN_RANK) < REFEREES -> ME.rank++
	:: else -> break
	od;
	setRecovery(false);
	answerPoll()
}

/* The second answers must come from above the stored view, and the first from the view before theirs. */
inline restart() {
	restarts++;
	ME.view = ME.syncedView;
	ME.rank = ME.syncedRank;
	ME.hasEndorsed = false;
	setRecovery(true);
	ME.recoversIn = (v > ME.view && v <= contested -> v : 0)
}

inline loseDisk() {
	do
	:: ME.syncedView > 0 -> ME.syncedView--
	:: ME.syncedRank > 0 -> ME.syncedRank--
	:: ME.syncedRank <= ME.syncedView + 1 && (VOTERS == 4 || ME.syncedRank + ME.syncedView == 0) -> break
	od;
	restart();
#ifdef VOTE_AFTER_OLD_DISK
	setRecovery(false)
#endif
}

/* A start with a voucher. The voter needs no recovery, unless it needed one before, and endorses no more in its stored view. */
inline resume() {
	restarts++;
	ME.view = ME.syncedView;
	ME.rank = ME.syncedRank;
#ifdef ENDORSE_IN_STORED_VIEW
	ME.hasEndorsed = false;
#else
	ME.hasEndorsed = true;
#endif
	setRecovery(false)
}

#ifdef VOUCHER_ENDS_RECOVERY
#define MAY_RESUME MAY_CRASH
#else
#define MAY_RESUME (MAY_CRASH && !ME.recovering)
#endif

active [HONEST * VIEWS] proctype calls() {
end:
	do
	:: d_step { decisive == VIEWS && v <= LAST_DECISIVE && me == 0 -> decisive = v }
	:: d_step { !BEGUN && v >= decisive && v <= LAST_VIEW && me == 0 -> contested = v }
	:: d_step { MAY_POLL -> answerPoll() }
	:: d_step { MAY_ENDORSE(0) -> endorse(0) }
	:: d_step { MAY_ENDORSE(1) -> endorse(1) }
	:: d_step { MAY_ENDORSE(2) -> endorse(2) }
	:: d_step { MAY_COMMIT(0) -> commit(0) }
	:: d_step { MAY_COMMIT(1) -> commit(1) }
	:: d_step { MAY_COMMIT(2) -> commit(2) }
	:: d_step { MAY_RECOVER -> recover() }
	:: d_step { BEGUN && restarts < RESTARTS && v > 1 -> restart() }
	:: d_step { BEGUN && restarts < RESTARTS && v == 0 && MAY_RESUME -> resume() }
	:: atomic { BEGUN && restarts < RESTARTS && v > 1 && FORGETFUL -> loseDisk() }
	od
}
