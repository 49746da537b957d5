package incarnation

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// PurposeSighting marks a running incarnation's word that it has seen a newer one, whose incarnation is the body.
const PurposeSighting keys.Purpose = "sighting"

// TwinKind says how two incarnations are known to have overlapped. It is the first byte of the evidence.
type TwinKind byte

// The evidence of each kind is a statement of the older incarnation, then one of the newer.
const (
	// TwinSighted: the newer names the older's random nonce, and the older the newer's.
	TwinSighted TwinKind = iota + 1
	// TwinSameTime: both voted in slots that begin at one instant. A restart with the clock set back can
	// do that too, for two authorities. So hosts raise no such alarm, and only stored and exported ones are read.
	TwinSameTime
	// TwinHeard: a neighbour kept hearing from the older. Only that neighbour can know it.
	TwinHeard
	// TwinSameSlot: both signed a ballot, or both a motion, in one slot of one authority.
	TwinSameSlot
)

// Conclusive reports whether the statements show the overlap by themselves. Only such alarms are passed on.
func (k TwinKind) Conclusive() bool { return k == TwinSighted || k == TwinSameSlot }

// Twin is an alarm: two processes have used one key at once. It convicts nobody.
type Twin struct {
	Kind         TwinKind
	Host         manifest.HostID
	Key          keys.Public
	Older, Newer signing.Incarnation
	Evidence     []byte
}

// TwinEvidence encodes an alarm.
func TwinEvidence(kind TwinKind, older, newer *signing.Statement) []byte {
	return append([]byte{byte(kind)}, encodePair(older, newer)...)
}

// SameSlot reports whether two statements are ballots, or motions, of one slot. It checks no signature.
func SameSlot(a, b *signing.Statement) bool {
	first, okFirst := tally.SlotOf(a)
	second, okSecond := tally.SlotOf(b)
	return okFirst && okSecond && first == second && a.Purpose == b.Purpose && (a.Purpose == tally.PurposeBallot || a.Purpose == tally.PurposeMotion)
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

func overlap(chain *manifest.Chain, kind TwinKind, older, newer *signing.Statement) error {
	if older.Incarnation.Compare(newer.Incarnation) >= 0 {
		return errors.New("the statements are not of an older and a newer incarnation")
	}
	switch kind {
	case TwinSighted:
		a, err := ParseAnnouncement(*newer)
		if err != nil || a.Follows != older.Incarnation || older.Purpose != PurposeSighting || !bytes.Equal(older.Body, SightingBody(a.Incarnation)) {
			return errors.New("the two incarnations do not name each other")
		}
	case TwinSameSlot:
		if !SameSlot(older, newer) {
			return errors.New("the statements are not two ballots or two motions of one slot")
		}
	case TwinSameTime:
		first, errFirst := tally.VoteSlot(chain, older)
		second, errSecond := tally.VoteSlot(chain, newer)
		if err := errors.Join(errFirst, errSecond); err != nil {
			return err
		}
		if !first.Equal(second) {
			return errors.New("the statements are not ballots of one time")
		}
	case TwinHeard:
	default:
		return fmt.Errorf("%w: alarm of kind %d", manifest.ErrUnknownVersion, kind)
	}
	return nil
}

// SightingBody returns what an incarnation signs, with PurposeSighting.
func SightingBody(newer signing.Incarnation) []byte {
	var w wire.Writer
	newer.Put(&w)
	return w
}

// Explain puts the alarm into plain words.
func (t *Twin) Explain(chain *manifest.Chain) string {
	how := map[TwinKind]string{
		TwinSighted:  "Each signed a statement that names the other, so both ran at once.",
		TwinSameSlot: "Both voted, or both opened a round, in the same slot, which a restarted host never does.",
		TwinSameTime: "Both voted in slots that begin at the same instant. If those are two authorities' slots, a restart with the clock set back would explain it too.",
		TwinHeard:    "The statements show only that both exist: that the older kept sending after the newer began is the word of the neighbour that raised this alarm.",
	}[t.Kind]
	return fmt.Sprintf("Two processes use the key of host %q: incarnations %v and %v. %s The older is shut out. "+
		"A careless restore looks the same as an intruder, so nobody is quarantined.", chain.Latest().Hosts[t.Host].Name, t.Older, t.Newer, how)
}
