/*
 * One slot of one authority with four voters, as internal/round runs it: the opener's
 * view, the view change, and recovery after a restart. docs/testing.md says what it leaves out.
 *
 * The fourth voter is Byzantine and signs everything, so it needs no state, and two
 * honest signatures make a quorum. The opener and every closer are Byzantine too: any
 * call that voters would accept may reach any of them at any time, or never. Replies
 * are kept in sets, for ever. Any voter may crash, and voter 0 may come back with an old disk.
 */

#ifndef VIEWS
#define VIEWS 4 /* The opener's view 0, and the closers'. */
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif

#ifdef SMALL_QUORUM
#define QUORUM(set) ((set) != 0)
#else
#define QUORUM(set) (((set) & ((set) - 1)) != 0)
#endif

#define HONEST 3
#define FAILURE 0 /* Values 1 and 2 are two tallies that the opener has signed. */
#define VALUES 3

/* A lock's rank is its view plus one, or 0 for no lock. Calls carry the locks themselves. */
typedef Voter {
	unsigned view : 3;
	unsigned rank : 3;
	unsigned syncedView : 3;
	unsigned syncedRank : 3;
	unsigned storedView : 3; /* What the disk held at the restart. */
	bit hasEndorsed; /* In this view. It is never stored. */
	bit recovering
}
Voter voter[HONEST];

/* Sets of honest voters, one bit each. */
byte endorsed[VIEWS * VALUES];
byte committed[VIEWS * VALUES];
byte entered[VIEWS]; /* Those who sent a view change or an answer. */
/* One more than the lowest rank in a voter's view changes, and in its answers to a restarted voter's nonce; or 0. */
byte changed[VIEWS * HONEST];
byte answered[HONEST * VIEWS * HONEST];

byte restarts;
byte decided; /* A set of values. */
hidden byte i, j;

#define ME voter[me]
#define ENDORSED(v, x) endorsed[(v) * VALUES + (x)]
#define COMMITTED(v, x) committed[(v) * VALUES + (x)]
#define CHANGED(v, h) changed[(v) * HONEST + (h)]
#define ANSWERED(r, v, h) answered[((r) * VIEWS + (v)) * HONEST + (h)]
#define LOCK(rank, x) QUORUM(ENDORSED((rank) - 1, x))

/* A census of view v shows no lock above rank. */
#define SHOWS(v, h, rank) (CHANGED(v, h) != 0 && CHANGED(v, h) <= (rank) + 1 -> 1 << (h) : 0)
#define CENSUS(v, rank) QUORUM(SHOWS(v, 0, rank) | SHOWS(v, 1, rank) | SHOWS(v, 2, rank))

/* Both other honest voters have answered this voter's nonce from view v, with no lock above rank. */
#define TOLD(v, h, rank) (ANSWERED(me, v, h) != 0 && ANSWERED(me, v, h) <= (rank) + 1)
#define OTHERS_TOLD(v, rank) (TOLD(v, (me + 1) % HONEST, rank) && TOLD(v, (me + 2) % HONEST, rank))

#define KEEP_LOWEST(cell) cell = (cell == 0 || cell > ME.rank + 1 -> ME.rank + 1 : cell)

inline sync() {
	ME.syncedView = ME.view;
	ME.syncedRank = ME.rank
}

inline enter(v) {
	ME.hasEndorsed = (ME.hasEndorsed && ME.view == v);
	ME.view = v
}

inline forgetAnswers() {
	for (j : 0 .. VIEWS * HONEST - 1) {
		answered[me * VIEWS * HONEST + j] = 0
	}
}

/* A poll gets an answer to every nonce there is, and a view change unless the voter is recovering. */
inline answerPoll(v) {
	enter(v);
#ifndef UNSYNCED_VIEW_CHANGE
	sync();
#endif
	entered[v] = entered[v] | 1 << me;
	if
	:: !ME.recovering -> KEEP_LOWEST(CHANGED(v, me))
	:: else
	fi;
	for (i : 0 .. HONEST - 1) {
		if
		:: voter[i].recovering && i != me -> KEEP_LOWEST(ANSWERED(i, v, me))
		:: else
		fi
	}
}

inline endorse(v, x) {
	enter(v);
	sync();
#ifndef ENDORSE_TWICE
	ME.hasEndorsed = true;
#endif
	ENDORSED(v, x) = ENDORSED(v, x) | 1 << me
}

inline commit(v, x) {
	enter(v);
	ME.rank = v + 1;
#ifndef COMMIT_BEFORE_SYNC
	sync();
#endif
	COMMITTED(v, x) = COMMITTED(v, x) | 1 << me;
	decided = decided | (QUORUM(COMMITTED(v, x)) -> 1 << x : 0);
	assert((decided & (decided - 1)) == 0) /* A slot never has two outcomes. */
}

inline restart() {
	restarts++;
	ME.view = ME.syncedView;
	ME.rank = ME.syncedRank;
	ME.storedView = ME.view;
	ME.hasEndorsed = false;
	ME.recovering = true;
	forgetAnswers()
}

inline loseDisk(v, kept) {
	ME.syncedView = v;
	ME.syncedRank = kept;
	restart();
#ifdef VOTE_AFTER_OLD_DISK
	ME.recovering = false;
#endif
}

/* The second answers come from view v, the first from the view before. */
inline recover(v, shown) {
	ME.rank = (shown > ME.rank -> shown : ME.rank);
	ME.recovering = false;
	ME.storedView = 0;
	forgetAnswers();
	answerPoll(v)
}

/* Each step draws a call: a view v, a value x, and the rank r of the lock that the call carries. */
active [HONEST] proctype host() {
	byte me = _pid, v, x, r;
	do
	:: atomic {
		select (v : 0 .. VIEWS - 1);
		if
		:: v < ME.view
		:: v >= ME.view && v > 0 && (v == 1 || QUORUM(entered[v - 1])) -> d_step { answerPoll(v) }
		:: v >= ME.view ->
			select (x : 0 .. VALUES - 1);
			select (r : 0 .. v);
			if
			:: !ME.recovering && !(ME.hasEndorsed && ME.view == v) &&
			   (v == 0 -> x != FAILURE : CENSUS(v, r) && (r == 0 -> x == FAILURE : LOCK(r, x))) ->
				d_step { endorse(v, x) }
			:: !ME.recovering && r == 0 && LOCK(v + 1, x) && (v > 0 || ME.rank == 0) ->
				d_step { commit(v, x) }
			:: ME.recovering && v > 1 && v > ME.storedView && OTHERS_TOLD(v - 1, VIEWS) && OTHERS_TOLD(v, r) && (r == 0 || LOCK(r, x)) ->
				d_step { recover(v, r) }
			:: else
			fi
		fi;
		v = 0; x = 0; r = 0
	}
	:: atomic { restarts < RESTARTS -> d_step { restart() } }
	:: atomic {
		restarts < RESTARTS && me == 0;
		select (v : 0 .. ME.syncedView);
		select (r : 0 .. (ME.syncedRank > v + 1 -> v + 1 : ME.syncedRank));
		d_step { loseDisk(v, r) };
		v = 0; r = 0
	}
	od
}
