package presence

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// PurposeSighting marks a running incarnation's word that it has seen a newer one, whose incarnation is the body.
const PurposeSighting keys.Purpose = "sighting"

// alarmTable maps a host to its latest twin alarm.
const alarmTable core.Table = "twins"

const (
	// maxTwinEvidence holds two of the largest ballots.
	maxTwinEvidence = 8 << 10
	// alarmGap limits how often one host's twins are reported.
	alarmGap = 10 * time.Second
	// lingering is how long a shut-out incarnation must go on sending before its
	// neighbour reports it. Frames that were in flight at a restart arrive sooner.
	lingering = 2 * time.Second
)

// TwinKind says how two incarnations are known to have overlapped. It is the first byte of the evidence.
type TwinKind byte

// The evidence of each kind is a statement of the older incarnation, then one of the newer.
const (
	// TwinSighted: the newer names the older's random nonce, and the older the newer's.
	TwinSighted TwinKind = iota + 1
	// TwinVoted: both voted in slots that begin at one instant, which a restart rules out.
	TwinVoted
	// TwinHeard: a neighbour kept hearing from the older. Only that neighbour can know it, so the alarm is not passed on.
	TwinHeard
)

// Twin is an alarm: two processes have used one key at once. It convicts nobody.
type Twin struct {
	Kind         TwinKind
	Host         core.HostID
	Key          keys.Public
	Older, Newer core.Incarnation
	Evidence     []byte
	// Received is when this host learned of it, by its own wall clock. VerifyTwin leaves it zero.
	Received time.Time
}

// TwinEvidence encodes an alarm.
func TwinEvidence(kind TwinKind, older, newer *core.Statement) []byte {
	return append([]byte{byte(kind)}, encodePair(older, newer)...)
}

// VerifyTwin checks an alarm's evidence from its own bytes and the manifests.
func VerifyTwin(chain *manifest.Chain, evidence []byte) (*Twin, error) {
	r := wire.NewReader(evidence)
	kind := TwinKind(r.Byte())
	older, newer, key, err := verifyPair(chain, r)
	if err == nil {
		err = overlap(chain, kind, &older, &newer)
	}
	if err != nil {
		return nil, fmt.Errorf("twin alarm: %w", err)
	}
	return &Twin{Kind: kind, Host: older.Host, Key: key, Older: older.Incarnation, Newer: newer.Incarnation, Evidence: bytes.Clone(evidence)}, nil
}

func overlap(chain *manifest.Chain, kind TwinKind, older, newer *core.Statement) error {
	if older.Incarnation.Compare(newer.Incarnation) >= 0 {
		return errors.New("the statements are not of an older and a newer incarnation")
	}
	switch kind {
	case TwinSighted:
		a, err := ParseAnnouncement(*newer)
		if err != nil || a.Follows != older.Incarnation || older.Purpose != PurposeSighting || !bytes.Equal(older.Body, sightingBody(a.Incarnation)) {
			return errors.New("the two incarnations do not name each other")
		}
	case TwinVoted:
		first, okFirst := tally.VoteSlot(chain, older)
		second, okSecond := tally.VoteSlot(chain, newer)
		if !okFirst || !okSecond || !first.Equal(second) {
			return errors.New("the statements are not ballots of one time")
		}
	case TwinHeard:
	default:
		return fmt.Errorf("%w: alarm of kind %d", manifest.ErrUnknownVersion, kind)
	}
	return nil
}

func sightingBody(newer core.Incarnation) []byte {
	var w wire.Writer
	newer.Put(&w)
	return w
}

// Explain puts the alarm into plain words.
func (t *Twin) Explain(chain *manifest.Chain) string {
	how := map[TwinKind]string{
		TwinSighted: "Each signed a statement that names the other, so both ran at once.",
		TwinVoted:   "Both voted in the same slot, which a restarted host never does.",
		TwinHeard:   "The statements show only that both exist: that the older kept sending after the newer began is the word of the neighbour that raised this alarm.",
	}[t.Kind]
	return fmt.Sprintf("Two processes use the key of host %q: incarnations %v and %v. %s The older is shut out. "+
		"A careless restore looks the same as an intruder, so nobody is quarantined.", chain.Latest().Hosts[t.Host].Name, t.Older, t.Newer, how)
}

// Twins returns the latest alarm about each host that has one, oldest first.
func (p *Presence) Twins() []*Twin { return slices.Clone(p.twins) }

// Twin returns the latest alarm about a host, or nil.
func (p *Presence) Twin(host core.HostID) *Twin {
	if e := p.hosts[host]; e != nil {
		return e.twin
	}
	return nil
}

func (p *Presence) loadAlarms() {
	p.env.Disk.Scan(alarmTable, nil, func(_, value []byte) bool {
		r := wire.NewReader(value)
		received := time.UnixMilli(r.Int())
		if twin, err := VerifyTwin(p.env.Chain, r.Rest()); err == nil {
			twin.Received = received
			p.entry(twin.Host).twin, p.twins = twin, append(p.twins, twin)
		}
		return true
	})
	slices.SortStableFunc(p.twins, func(a, b *Twin) int { return a.Received.Compare(b.Received) })
}

// wantsAlarm reports whether evidence would be news. It checks no signature.
func (p *Presence) wantsAlarm(evidence []byte) bool {
	r := wire.NewReader(evidence)
	kind, _, newer := TwinKind(r.Byte()), core.ReadStatement(r, ""), core.ReadStatement(r, "")
	if r.Finish() != nil || len(evidence) > maxTwinEvidence || !p.current(&newer) {
		return false
	}
	e := p.entry(newer.Host)
	if e.twin == nil || e.twin.Key != e.key || e.twin.Kind == TwinHeard && kind != TwinHeard {
		return true
	}
	return newer.Incarnation.Compare(e.twin.Newer) > 0 && p.env.Now() >= e.nextAlarm
}

// raise checks, stores and reports an alarm, and passes it on if others can check it too.
func (p *Presence) raise(evidence []byte) {
	if !p.wantsAlarm(evidence) {
		return
	}
	twin, err := VerifyTwin(p.env.Chain, evidence)
	if err != nil {
		return
	}
	twin.Received = p.env.Wall()
	e := p.entry(twin.Host)
	p.twins = append(slices.DeleteFunc(p.twins, func(t *Twin) bool { return t == e.twin }), twin)
	e.twin, e.nextAlarm = twin, p.env.Now()+alarmGap

	var key, value wire.Writer
	key.Fixed64(uint64(twin.Host))
	value.Int(twin.Received.UnixMilli())
	value.Raw(twin.Evidence)
	p.env.Disk.Put(alarmTable, key, value)

	p.env.Log.Warn("twin alarm", "alarm", twin.Explain(p.env.Chain))
	if twin.Kind != TwinHeard {
		p.gossip.spreadAlarm(twin.Host)
	}
	p.Alarmed.Fire(twin)
}
