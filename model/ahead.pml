/*
 * Packets with their origin's signature cross links ahead of the signed frames that cover them. relay/ahead.go has the code.
 *
 * Host 0 lies: it sends true and false packets, ahead or in signed frames, and covers all, some or none, with credit or without.
 * Hosts 1 and 2 are honest. Any connection may end, and any host restart. Link i leads from host i to the next.
 * A packet is true, false, or true only under a manifest that its sender has yet to sign under.
 * A receiver may drop a packet unchecked, as it does a repeat or one that is over an allowance.
 *
 * The claims:
 *   1. No honest host is convicted, and none signs for a false packet, even in its own log.
 *   2. Once a receiver has read a signed frame that carries or covers a packet which it found false, it holds a proof.
 *   3. In one life, a receiver takes fewer than DEPTH + WINDOW packets that nobody signs for, and one more for each refill of credit.
 *   4. It refuses no packet of an honest neighbour.
 *
 * It leaves out time, routes, replays, and that a receiver may read an unsigned frame before earlier covers.
 */

#define LINKS 2
#define WINDOW 2
#define DEPTH 1
#define PACKETS 5
#define ACCIDENTS 3
#define REFILLS 1

mtype = { ahead, framed, cover, sound, forged, early };
/* A signed frame has a bit for each packet that went ahead of it, set if it lists that. */
chan link[LINKS] = [2] of { mtype, mtype, byte };

typedef Sender {
	bool granted;
	byte owed;
	byte owedFalse /* For the claims alone. */
}
typedef Receiver {
	bool credited, proved, newManifest;
	byte awaited;
	/* Bits by place among the awaited: found false, logged if no cover comes. */
	byte kept, loggable;
	byte debt;
	/* For the claims alone: which are false, which of those it checked, which are early, and the counts of this life. */
	byte isFalse, caught, isEarly, neverSigned, refills
}
Sender sender[LINKS];
Receiver receiver[LINKS];
byte made, accidents;

#define ALL(count) ((1 << (count)) - 1)
#define R receiver[i]

inline forget(l) {
	receiver[l].awaited = 0; receiver[l].kept = 0; receiver[l].loggable = 0;
	receiver[l].isFalse = 0; receiver[l].caught = 0; receiver[l].isEarly = 0
}

inline disconnect(l) {
	do
	:: link[l] ? _, _, _
	:: empty(link[l]) -> break
	od;
	assert((receiver[l].loggable & receiver[l].isFalse) == 0 && sender[l].owedFalse == 0);
	receiver[l].neverSigned = receiver[l].neverSigned + receiver[l].awaited;
#ifndef CREDIT_BY_CONNECTION
	receiver[l].debt = receiver[l].debt + receiver[l].awaited;
#endif
	forget(l);
	receiver[l].credited = false;
#ifndef CREDIT_OUTLASTS_CONNECTION
	sender[l].granted = false;
#endif
	sender[l].owed = 0
}

inline convict() { assert(i == 0); R.proved = true }

/* Host i + 1 passes a packet on: ahead if it may, or else in a signed frame. */
inline pass() {
	if
	:: i + 1 == LINKS
#ifdef SEND_PAST_WINDOW
	:: i + 1 < LINKS && sender[i + 1].granted ->
#else
	:: i + 1 < LINKS && sender[i + 1].granted && sender[i + 1].owed < WINDOW ->
#endif
		link[i + 1] ! ahead, truth, 0;
		sender[i + 1].owed++;
		sender[i + 1].owedFalse = sender[i + 1].owedFalse || truth == forged
	:: i + 1 < LINKS ->
		link[i + 1] ! framed, truth, ALL(sender[i + 1].owed);
		sender[i + 1].owed = 0
	fi
}

inline takeAhead() {
	bit_ = 1 << R.awaited;
	R.awaited++;
	if
	:: truth == early && R.newManifest -> truth = sound
	:: else
	fi;
	if
	:: truth == forged -> R.isFalse = R.isFalse | bit_
	:: truth == early -> R.isEarly = R.isEarly | bit_
	:: else
	fi;
	if
	:: skip /* Dropped unchecked. */
#ifdef LOG_UNCHECKED
		; R.loggable = R.loggable | bit_
#endif
	:: truth == sound -> R.loggable = R.loggable | bit_; pass()
	:: truth != sound ->
		R.caught = R.caught | bit_;
#ifdef KEEP_ONE_FORGERY
		R.kept = (R.kept == 0 -> bit_ : R.kept);
#else
		R.kept = R.kept | bit_;
#endif
#ifdef PASS_UNCHECKED
		pass()
#endif
	fi
}

inline takeSigned() {
	/* An early packet is judged again, by the manifest of the frame that covers it. */
	if
	:: R.newManifest = true
	:: skip
	fi;
	offences = listed & R.caught & (R.newManifest -> R.isFalse : R.isFalse | R.isEarly);
#ifdef JUDGE_BY_THE_EARLIER_MANIFEST
	cited = listed & R.kept;
#else
	cited = listed & R.kept & (R.newManifest -> ~R.isEarly : 255);
#endif
#ifdef SHORT_COVER_EXCUSES
	cited = (listed == ALL(R.awaited) -> cited : 0);
#endif
	if
	:: cited != 0 -> assert(cited & offences); convict()
	:: else
	fi;
	assert(offences == 0 || R.proved);
	if
	:: listed == ALL(R.awaited) ->
		forget(i);
		if
		:: kind == framed && truth == sound -> pass()
		:: kind == framed && truth == forged -> convict()
		:: else
		fi
	:: else ->
		assert(i == 0);
#ifdef SHORT_COVER_IS_FREE
		R.neverSigned = R.neverSigned + R.awaited; forget(i)
#else
		disconnect(i)
#endif
	fi
}

active proctype world() {
	byte i, listed, bit_, offences, cited;
	mtype kind, truth;
end:
	do
	:: atomic {
		select(i : 0 .. LINKS - 1);
		if
		:: i == 0 && len(link[0]) == 0 ->
			if
			:: truth = sound
			:: truth = forged
			:: truth = early
			fi;
			select(listed : 0 .. 3);
			if
			:: made < PACKETS -> made++; link[0] ! ahead, truth, 0
			:: made < PACKETS && truth != early -> made++; link[0] ! framed, truth, listed
			:: link[0] ! cover, sound, listed
			fi
		:: i > 0 && sender[i].owed > 0 && len(link[i]) < 2 ->
			link[i] ! cover, sound, ALL(sender[i].owed);
			sender[i].owed = 0
		:: len(link[i]) > 0 && (i + 1 == LINKS || len(link[i + 1]) < 2) ->
			link[i] ? kind, truth, listed;
			if
			:: kind != ahead -> takeSigned()
			:: kind == ahead && R.credited && R.awaited < WINDOW -> takeAhead()
			:: else -> assert(i == 0)
			fi
		:: R.debt < DEPTH -> /* It tells the sender, in a frame that may come late. */
			R.credited = true
		:: R.credited -> sender[i].granted = true
		:: R.debt > 0 && R.refills < REFILLS -> R.debt--; R.refills++
		:: accidents < ACCIDENTS -> accidents++; disconnect(i)
		:: accidents < ACCIDENTS -> /* The receiver restarts, and forgets all debts. */
			accidents++; disconnect(i);
			R.debt = 0; R.neverSigned = 0; R.refills = 0;
			if
			:: i + 1 < LINKS -> disconnect(i + 1)
			:: else
			fi
		:: skip
		fi;
		assert(R.neverSigned < DEPTH + WINDOW + R.refills);
		i = 0; listed = 0; bit_ = 0; offences = 0; cited = 0; kind = 0; truth = 0
	}
	od
}
