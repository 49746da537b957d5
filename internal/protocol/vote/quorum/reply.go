package quorum

import (
	"github.com/quarantine-mesh/qmesh/internal/format/blame"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// PurposeReport marks the replies that are neither ballots nor signed shares.
const PurposeReport keys.Purpose = "report"

// MaxRefusal bounds the words of a refusal, in bytes.
const MaxRefusal = 256

// Reply is a voter's reply to a call: one signed statement. Exactly one of its kinds is set.
type Reply struct {
	Ballot      *tally.Ballot
	SignedShare *tally.SignedShare
	Report      *Report

	// batch is that of the bundle which brought it, or nil. Its signature is known to be good.
	batch *core.Statement
}

// Statement returns what the voter signed.
func (r Reply) Statement() *core.Statement {
	switch {
	case r.Ballot != nil:
		return &r.Ballot.Statement
	case r.SignedShare != nil:
		return &r.SignedShare.Statement
	default:
		return &r.Report.Statement
	}
}

// Shares returns those that the caller will add up.
func (r Reply) Shares() (shares []keys.Share) {
	if r.SignedShare != nil {
		return []keys.Share{r.SignedShare.Share}
	}
	if r.Ballot != nil {
		for _, sum := range r.Ballot.Sums {
			shares = append(shares, sum.Share)
		}
	}
	return shares
}

// DecodeReply reads a reply. It checks no signature.
func DecodeReply(data []byte) (reply Reply, err error) {
	s, err := core.DecodeStatement(data, "")
	switch {
	case err != nil:
	case s.Purpose == tally.PurposeBallot:
		reply.Ballot, err = tally.Decode(data, tally.ReadBallot)
	case s.Purpose == tally.PurposeSignedShare:
		reply.SignedShare, err = tally.Decode(data, tally.ReadSignedShare)
	default:
		reply.Report, err = tally.Decode(data, readReport)
	}
	return reply, err
}

// Report is what a voter says when it has more to tell than a ballot or a signed share, or gives none.
type Report struct {
	Slot tally.Slot
	// Refusal says why the host gives no vote in the opener's view. Proof is that of a quarantined host in the tally.
	Refusal string
	Proof   *core.Proof
	// Record is the slot's outcome, if the host has it.
	Record *tally.Record
	// Evidence shows a closer that a quorum has reached the view that it polls, or a later one.
	Evidence *tally.ViewChange
	// SignedShare is a view change or an answer, and Lock the lock whose rank it names.
	SignedShare *tally.SignedShare
	Lock        *tally.Lock
	// Nonce is not 0 if the host has restarted, and needs answers before it votes.
	Nonce uint64

	Statement core.Statement
}

// Sign sets Statement, and returns its bytes.
func (r *Report) Sign(sign tally.Sign) []byte {
	var w wire.Writer
	r.Slot.Put(&w)
	w.Text(r.Refusal)
	w.Bool(r.Proof != nil)
	if r.Proof != nil {
		w.Byte(byte(r.Proof.Kind))
		w.Bytes(r.Proof.Evidence)
	}
	tally.PutOptional(&w, r.Record)
	tally.PutOptional(&w, r.Evidence)
	tally.PutOptional(&w, r.SignedShare)
	tally.PutOptional(&w, r.Lock)
	w.Uint(r.Nonce)
	r.Statement = sign(PurposeReport, w)
	return r.Statement.Encode()
}

func readReport(r *wire.Reader) *Report {
	report := &Report{}
	report.Statement = tally.ReadBody(r, PurposeReport, func(r *wire.Reader) {
		report.Slot, report.Refusal = tally.ReadSlot(r), r.Text(MaxRefusal)
		if r.Bool() {
			report.Proof = &core.Proof{Kind: blame.ProofKind(r.Byte()), Evidence: r.Bytes(blame.MaxEvidence)}
		}
		report.Record, report.Evidence = tally.ReadOptional(r, tally.ReadRecord), tally.ReadOptional(r, tally.ReadViewChange)
		report.SignedShare, report.Lock = tally.ReadOptional(r, tally.ReadSignedShare), tally.ReadOptional(r, tally.ReadLock)
		report.Nonce = r.Uint()
	})
	return report
}
