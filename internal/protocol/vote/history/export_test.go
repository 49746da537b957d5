package history

import (
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// ShowMark makes a host spread a mark as if it had verified it.
func (l *Log) ShowMark(mark *Mark) {
	l.marks.best[mark.Stage] = mark
	l.spread(mark)
}

// Pester sends a peer a request for a page at once, whatever this host's share there.
func (l *Log) Pester(peer core.HostID, answered func()) {
	l.send(asking{query: l.query(kindPage, pageRequest{Span: Span{From: 0, Below: endOfTime}}), to: peer, wanted: func() bool { return true }, done: func(r *wire.Reader) {
		if r != nil {
			answered()
		}
	}})
}

func (l *Log) Informed() bool { return l.informed }

// Lie makes a faulty voter claim that all below a slot is archived, and collect a mark there.
func (l *Log) Lie(below uint64) {
	l.marks.shown = below
	l.certify(below, false)
}

func (l *Log) CopyingIDs() bool { return l.ids != nil }

// AsksForPage reports whether a packet is a request for a page.
func AsksForPage(p core.Packet) bool { return asks(p, kindPage) || asks(p, kindPages) }

// Greets reports whether it is a greeting.
func Greets(p core.Packet) bool { return asks(p, kindGreeting) }

func asks(p core.Packet, what kind) bool {
	s, err := core.DecodeStatement(p.Payload[1:], PurposeRequest)
	r := wire.NewReader(s.Body)
	_, _, _ = r.Uint(), r.Fixed64(), r.Uint()
	return err == nil && p.Payload[0] == packetRequest && kind(r.Uint()) == what
}

// NotePrunedID stores an id as pruning does.
func (l *Log) NotePrunedID(slot uint64, id string) { l.keepPrunedID(usedID{slot, id}) }

// AsksForReport reports whether a packet is part of a survey.
func AsksForReport(p core.Packet) bool { return asks(p, kindSurvey) }

func IsBulletin(p core.Packet) bool { return p.Payload[0] == packetBulletin }

// AccountFor is told of an open round that this host has not taken up.
func (l *Log) AccountFor(round *OpenRound) bool { return l.accountFor(round) }
