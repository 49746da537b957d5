// Package incarnation holds the statements about a host's starts, and the checks of what they show:
// the announcement with which each start begins, and the evidence that two overlapped.
package incarnation

import (
	"errors"
	"fmt"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// PurposeAnnouncement marks the statement with which an incarnation begins.
const PurposeAnnouncement keys.Purpose = "start with key"

// purposeFirstAnnouncement marks one of format version 1, which has no Seal. Disks, proofs and twin alarms still hold such.
const purposeFirstAnnouncement keys.Purpose = "start"

// Announcement is an incarnation's first statement, which goes to all hosts.
type Announcement struct {
	signing.Statement
	// VotesFrom fixes the first slot of every authority that the incarnation may
	// vote in: the first to begin at or after it. It is kept to the millisecond.
	VotesFrom time.Time
	// Follows is the newest earlier incarnation that this one knew of, or zero.
	Follows signing.Incarnation
	// Seal is the key under which messages are sealed for this incarnation. Its private half is never stored.
	Seal keys.SealKey
}

// AnnouncementBody returns what an incarnation signs, with PurposeAnnouncement.
func AnnouncementBody(votesFrom time.Time, follows signing.Incarnation, seal keys.SealKey) []byte {
	var w wire.Writer
	w.Int(votesFrom.UnixMilli())
	follows.Put(&w)
	w.Raw(seal[:])
	return w
}

// ParseAnnouncement reads a statement's body. It does not check the signature.
func ParseAnnouncement(s signing.Statement) (Announcement, error) {
	r := wire.NewReader(s.Body)
	if s.Purpose != PurposeAnnouncement && s.Purpose != purposeFirstAnnouncement {
		r.Fail("want an announcement, got a %s statement", s.Purpose)
	}
	a := Announcement{Statement: s, VotesFrom: time.UnixMilli(r.Int()), Follows: signing.ReadIncarnation(r)}
	if s.Purpose == PurposeAnnouncement {
		r.Fill(a.Seal[:])
	}
	return a, r.Finish()
}

// DecodeAnnouncement is ParseAnnouncement for an encoded statement.
func DecodeAnnouncement(data []byte) (Announcement, error) {
	s, err := signing.DecodeStatement(data, "")
	if err != nil {
		return Announcement{}, err
	}
	return ParseAnnouncement(s)
}

// EarlyVote returns the proof that a ballot makes if it lies below its incarnation's first slot.
func EarlyVote(announcement, ballot *signing.Statement) blame.Proof {
	return blame.Proof{Kind: blame.ProofEarlyVote, Evidence: encodePair(announcement, ballot)}
}

// CheckEarlyVote is the blame.ProofCheck for EarlyVote. It compares two things
// that the culprit signed, and reads no clock.
func CheckEarlyVote(chain *manifest.Chain, evidence []byte) blame.Verdict {
	start, ballot, key, err := verifyPair(chain, wire.NewReader(evidence))
	if err != nil {
		return blame.Failed(err)
	}
	a, err := ParseAnnouncement(start)
	if err != nil {
		return blame.Refuted(err)
	}
	slotStart, err := tally.VoteSlot(chain, &ballot)
	if err != nil {
		return blame.Failed(err)
	}
	if ballot.Incarnation != a.Incarnation || !slotStart.Before(a.VotesFrom) {
		return blame.Refuted(errors.New("this is no ballot of the announced incarnation from before its first slot"))
	}
	return blame.Proved(blame.Finding{Host: a.Host, Key: key, Offence: fmt.Sprintf(
		"signed a ballot in a slot that began at %s, after announcing at its start that it would vote only from %s",
		slotStart.UTC().Format(time.RFC3339Nano), a.VotesFrom.UTC().Format(time.RFC3339Nano))})
}

func encodePair(a, b *signing.Statement) []byte { return append(a.Encode(), b.Encode()...) }

// verifyPair reads the rest of r as two statements, and checks that one key signed both.
func verifyPair(chain *manifest.Chain, r *wire.Reader) (a, b signing.Statement, key keys.Public, err error) {
	a, b = signing.ReadStatement(r, ""), signing.ReadStatement(r, "")
	if err := r.Finish(); err != nil {
		return a, b, key, fmt.Errorf("%w: %w", manifest.ErrInvalid, err)
	}
	key, err = a.Verify(chain)
	if err != nil {
		return a, b, key, fmt.Errorf("the first statement: %w", err)
	}
	other, err := b.Verify(chain)
	if err != nil {
		return a, b, key, fmt.Errorf("the second statement: %w", err)
	}
	if other != key || a.Host != b.Host {
		return a, b, key, fmt.Errorf("%w: two keys signed the statements", manifest.ErrInvalid)
	}
	return a, b, key, nil
}
