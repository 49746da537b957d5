package tally

import (
	"encoding/base64"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

const (
	// rollMark comes between the words of a reason and its roll. The roll is text, so that any verifier can read the record.
	rollMark = " #roll:"
	// minWords is the part of a reason that a roll must leave for its words.
	minWords = 160
)

// Roll is an opener's word on who was missing from its round, by position in the electorate's Members.
type Roll struct {
	// Silent members gave no answer at any step. Refused ones answered, and gave no ballot that could be counted.
	Silent, Refused wire.Bits
}

// Lacks reports whether the round went without a member.
func (r *Roll) Lacks(member int) bool { return r.Silent.Has(member) || r.Refused.Has(member) }

// Put appends the roll.
func (r *Roll) Put(w *wire.Writer) {
	w.Bytes(r.Silent)
	w.Bytes(r.Refused)
}

// ReadRoll reads what Put wrote.
func ReadRoll(r *wire.Reader) *Roll {
	return &Roll{Silent: r.Bits(manifest.MaxElectorate), Refused: r.Bits(manifest.MaxElectorate)}
}

// GiveUp returns the unsigned tally of a round that has failed. It cuts the words to fit, and leaves out a roll that cannot.
func GiveUp(words string, roll *Roll) *Tally {
	suffix := rollMark + base64.RawURLEncoding.EncodeToString(Encode(roll))
	if len(suffix) > MaxReason-minWords {
		suffix = rollMark
	}
	return &Tally{Reason: strings.ToValidUTF8(words[:min(len(words), MaxReason-len(suffix))], "") + suffix}
}

// Failure returns the words in which the opener gave up, and its roll if the tally has one.
func (t *Tally) Failure() (words string, roll *Roll) {
	at := strings.LastIndex(t.Reason, rollMark)
	if at < 0 {
		return t.Reason, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(t.Reason[at+len(rollMark):])
	if err == nil {
		roll, err = Decode(data, ReadRoll)
	}
	if err != nil {
		roll = nil
	}
	return t.Reason[:at], roll
}
