/*
 * One voter's bundle is flooded under dockets. ../journal/dockets.md has the rules, and says what this leaves out.
 *
 * The honest path is voter - 0 - 1 - 2 - 3, where 0 is the first junction and 3 the caller. Liars have a way to each of the four, and share all keys
 * of their own. They send any parcel at any time, and a proof against them may reach any junction at any time.
 *
 * The claims: no honest host is convicted; a liar that signs for a forgery which a junction must check is convicted;
 * an honest way carries no more than the allowances; and once the honest ways are empty, the caller has the true bundle.
 */

#define CALLER 3
#ifndef LIES
#define LIES 4
#endif

/* Sets of bodies. The forgery has the true bundle's voter and number. */
#define TRUE 1
#define FORGED 2

/* Signers, which also name the two ways into a junction. Each may flood one docket. */
#define HONEST 0
#define LIAR 1

typedef Junction {
	byte seen;     /* A bit for each signer and number. */
	byte spent[2]; /* By signer. */
	byte shelf[2]; /* By way: the bodies that it has brought. */
	byte given;    /* The bodies that the next junction has had from this one. */
	bool hasProof, muted
}
Junction at[CALLER + 1];

/* A parcel: the docket's signer, its number, its bodies, whether its signature is true, and the bodies that are not just named by their hashes. */
chan into[CALLER + 1] = [2] of { bit, bit, byte, bool, byte };

byte lies, docketed;
bool voted, voterSeen, counted, proved;
/* This is no junction's knowledge: a liar has signed something false for a junction that had to look at it. */
bool offended;

#define ID (1 << (2 * signer + number))
#define HERE at[j]

#ifdef ONE_ALLOWANCE
#define SPENT HERE.spent[0]
#else
#define SPENT HERE.spent[signer]
#endif

#ifdef SEEN_BY_BODY
#define SEEN (HERE.seen & ID || (listed & ~HERE.given) == 0)
#else
#define SEEN (HERE.seen & ID)
#endif

#define REFUSED (signer == LIAR && HERE.hasProof || SPENT > 0)

inline convict(who) {
	assert(who == LIAR);
#ifdef PLEA_OF_PASSED_ON
	if
	:: skip /* The accused says that it had this from a host that has since died. */
	:: proved = true
	fi
#else
	proved = true
#endif
}

#ifdef FIRST_HAND_UNCHECKED
#define FIRST_HAND false
#else
#define FIRST_HAND (way == LIAR && signer == LIAR && !covered)
#endif

inline passOn() {
	assert(len(into[j + 1]) < 2);
	into[j + 1] ! signer, number, listed, true, (listed & ~HERE.given);
	HERE.given = HERE.given | listed
}

inline count() {
	if
	:: listed & FORGED ->
#if defined(SEALER_ANSWERS_FOR_BODIES)
		convict(way)
#else
		convict(signer)
#endif
#ifdef FORGERY_MUTES_THE_WAY
		; HERE.muted = HERE.muted || way == HONEST
#endif
#ifdef UNCHECKED_BODY_TAKES_ITS_NUMBER
		; voterSeen = true
#endif
	:: else
	fi;
	if
	:: listed & TRUE && !voterSeen -> voterSeen = true; counted = true
	:: else
	fi
}

inline shelve() {
#if defined(ONE_SHELF)
	/* One bound for all ways, so a liar's junk pushes out the rest. */
	if
	:: way == LIAR -> HERE.shelf[HONEST] = 0
	:: else
	fi;
	HERE.shelf[way] = HERE.shelf[way] | carried
#elif defined(DROP_REFUSED_BODIES)
	HERE.shelf[way] = HERE.shelf[way] | (SEEN || REFUSED -> 0 : carried)
#else
	HERE.shelf[way] = HERE.shelf[way] | carried
#endif
}

#define WHOLE ((listed & ~(carried | HERE.shelf[way])) == 0)

inline take() {
	offended = offended || !SEEN && !REFUSED && (!genuine || WHOLE && listed & FORGED && (j == CALLER || way == LIAR && !covered));
	shelve();
	if
	:: SEEN || REFUSED || way == HONEST && HERE.muted
	:: else ->
#ifdef SEEN_BEFORE_CHECK
		HERE.seen = HERE.seen | (genuine -> 0 : ID);
#endif
#ifdef SEEN_BEFORE_WHOLE
		HERE.seen = HERE.seen | (genuine -> ID : 0);
#endif
		if
		:: !genuine -> convict(way)
		:: genuine && WHOLE ->
			HERE.seen = HERE.seen | ID;
			SPENT++;
			if
			:: j == CALLER -> count()
			:: j != CALLER && FIRST_HAND && listed & FORGED -> convict(signer)
			:: else -> passOn()
			fi
		:: else
		fi
	fi
}

active proctype world() {
	byte j, listed, carried;
	bit way, signer, number, genuine;
	bit covered; /* One liar passes on another's docket. */
end:
	do
	:: atomic {
		if
		:: !voted -> /* The first junction has checked the true bundle, and a forgery if a liar has sent one. */
			voted = true; listed = TRUE;
#ifdef DOCKET_UNCHECKED
			listed = TRUE | FORGED;
#endif
			docketed = listed;
			passOn()
		:: select(j : 1 .. CALLER);
			if
			:: len(into[j]) > 0 -> into[j] ? signer, number, listed, genuine, carried; take()
			:: HERE.hasProof = true
			:: lies < LIES ->
				lies++; way = LIAR;
				select(signer : 0 .. 1); select(number : 0 .. 1); select(listed : 1 .. 3); select(carried : 0 .. 3); select(covered : 0 .. 1);
				genuine = signer == LIAR || number == 0 && listed == docketed;
				take()
			fi
		:: assert(counted || !voted || len(into[1]) + len(into[2]) + len(into[3]) > 0)
		fi;
		assert(proved || !offended);
		covered = 0; j = 0; listed = 0; carried = 0; way = 0; signer = 0; number = 0; genuine = 0
	}
	od
}
