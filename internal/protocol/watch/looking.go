package watch

import (
	"maps"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mesh/scope"
)

const (
	// A host goes on asking for lookedFor after the last look, which outlasts the gap between two scrapes.
	lookedFor = 5 * time.Minute
	// A host checks one signature in checkGap for each origin of copies and receipts. A link's share has room for the first answers of a large mesh.
	checkGap, checkBurst = 50 * time.Millisecond, 128
)

// look is this host's time as a watcher. The zero value is none.
type look struct {
	nonce        uint64
	began, until time.Duration
	// askAt is when to ask next, and askedAt when it last did.
	askAt, askedAt time.Duration
	// heardAt is when another host's summary last came. After a long silence all are asked to answer anew: serial counts that, and anewAt is when it began.
	heardAt, anewAt time.Duration
	serial          uint64
}

// Look is for whoever shows a person the whole mesh. From now on, and for some minutes, all hosts tell this one what they have to say.
func (w *Watch) Look() {
	now := w.env.Now()
	if w.look.nonce == 0 {
		w.look = look{nonce: w.env.Rand.Uint64() | 1, began: now, askAt: now, anewAt: now}
	}
	w.look.until = now + lookedFor
	w.ask()
}

// HeardAll reports whether a Look has lasted long enough for every host within reach to have answered.
func (w *Watch) HeardAll() bool {
	return w.look.nonce != 0 && w.env.Now() >= w.look.began+w.answersTake()
}

// answersTake leaves time for first answers that get no receipt, and are flooded.
func (w *Watch) answersTake() time.Duration { return 2*receiptWait + 3*w.spread() }

// hearsNobody reports whether no opener has answered this host's question, as behind a relay that drops.
func (w *Watch) hearsNobody() bool {
	l := &w.look
	unanswered := l.heardAt < l.anewAt && w.env.Now() >= l.anewAt+w.answersTake()
	return l.nonce != 0 && unanswered && slices.ContainsFunc(w.env.Manifest().Authorities, func(a manifest.Authority) bool {
		return !a.Retired && slices.ContainsFunc(a.Openers, func(host core.HostID) bool { return host != w.env.Self && w.Running(host) })
	})
}

// longUnanswered is hearsNobody, for longer than any stall would explain.
func (w *Watch) longUnanswered() bool { return w.env.Now() >= w.look.anewAt+askGap && w.hearsNobody() }

// HeardEnough is HeardAll, but true at once on a host that hears every other without asking.
func (w *Watch) HeardEnough() bool {
	if w.HeardAll() {
		return true
	}
	m := w.env.Manifest()
	for id := range core.HostID(len(m.Hosts)) {
		if m.Active(id) && !scope.Of(m).AtHome(id, w.env.Self) {
			return false
		}
	}
	for id, a := range m.Authorities {
		if !a.Retired && !w.Ledger(manifest.AuthorityID(id)).Near() {
			return false
		}
	}
	return true
}

// inView reports whether this host is being told of the authority's rounds.
func (l *Ledger) inView() bool { return l.w.look.nonce != 0 || l.Near() }

// unanswered reports whether a far authority's hosts seem to run, and none has answered this host's question.
func (l *Ledger) unanswered() bool {
	return l.w.HeardAll() && l.heardAt < l.w.look.began && !l.Near() && slices.ContainsFunc(l.spec().Openers, l.w.Running)
}

func (w *Watch) ask() {
	l, now := &w.look, w.env.Now()
	switch {
	case l.nonce == 0:
	case now > l.until:
		*l = look{}
		maps.DeleteFunc(w.ledgers, func(_ manifest.AuthorityID, l *Ledger) bool { return len(l.Marks) > 0 && !l.Near() })
	case now < l.askAt:
	case l.askedAt > 0 && len(w.audience.watchers) > 2*maxWatchers: // All that is said is being flooded.
		l.askAt = now + time.Duration(w.env.Rand.Int64N(int64(askGap)))
	default:
		if l.askedAt > 0 && now-l.heardAt > askGap/2 {
			if l.serial++; l.heardAt >= l.anewAt {
				l.anewAt = now
			}
		}
		packet := wire.Writer{kindQuestion}
		packet.Fixed64(l.nonce)
		packet.Uint(l.serial)
		class := core.ClassAudit
		if l.askedAt == 0 { // Somebody is waiting.
			class = core.ClassRound
		}
		if w.env.Net.Flood(nil, core.PortWatch, class, packet) {
			l.askAt, l.askedAt = now+askGap, now
		}
	}
}

// askSoon is for when some host may have missed the question.
func (w *Watch) askSoon() { w.look.askAt = min(w.look.askAt, w.look.askedAt+askGap/6) }

func (w *Watch) mayCheck(p core.Packet) bool {
	return w.checks.Take(p.Inlet(), w.env.Now(), checkGap, checkBurst)
}

func (w *Watch) takeCopy(p core.Packet) {
	s, err := core.DecodeStatement(p.Payload[1:], purposeCopy)
	r := wire.NewReader(s.Body)
	nonce, number, packet := r.Fixed64(), r.Fixed64(), r.Rest()
	if err != nil || r.Err() != nil || nonce == 0 || nonce != w.look.nonce || len(packet) == 0 || s.Host != p.Origin {
		return
	}
	if !w.mayCheck(p) || s.VerifyCurrent(w.env.Chain) != nil || !w.env.Presence.Observe(&s) {
		return
	}
	var receipt wire.Writer
	receipt.Fixed64(number)
	w.sendSigned(p.Path.Reversed(), kindReceipt, purposeReceipt, receipt)
	w.takeWord(s.Host, packet)
}
