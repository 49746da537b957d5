// Package archiveindex says what a host signs of an archive's index. spec/history.md gives the bytes.
package archiveindex

import (
	"errors"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/signing"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

// Purpose is that of the statement in an index's signature.
const Purpose keys.Purpose = "archive index"

func putRange(w *wire.Writer, r *qmeshv1.SlotRange) {
	w.Text(r.GetAuthority())
	w.Uint(r.GetFromSlot())
	w.Uint(r.GetBelowSlot())
}

// FileDigest identifies a file of rounds, however its JSON is spelled and whichever manifests it carries.
func FileDigest(bundle *qmeshv1.Bundle) keys.Hash {
	var w wire.Writer
	putRange(&w, bundle.GetCovers())
	wire.PutList(&w, bundle.GetOutcomes(), (*wire.Writer).Bytes)
	return keys.Sum(w)
}

// Digest covers all of an index but its signature.
func Digest(index *qmeshv1.ArchiveIndex) keys.Hash {
	var w wire.Writer
	wire.PutList(&w, index.GetRounds(), putRange)
	wire.PutList(&w, index.GetProofs(), (*wire.Writer).Text)
	wire.PutList(&w, index.GetTwins(), (*wire.Writer).Text)
	wire.PutList(&w, index.GetStranded(), putRange)
	wire.PutList(&w, index.GetComplete(), (*wire.Writer).Text)
	wire.PutList(&w, index.GetFiles(), func(w *wire.Writer, file *qmeshv1.ArchivedFile) {
		putRange(w, file.GetCovers())
		w.Bytes(file.GetDigest())
	})
	w.Uint(index.GetNumber())
	w.Bytes(index.GetPrevious())
	if len(index.GetMissing())+len(index.GetUnused()) > 0 {
		wire.PutList(&w, index.GetMissing(), putRange)
		wire.PutList(&w, index.GetUnused(), putRange)
	}
	return keys.Sum(w)
}

// Body returns what a host signs of an index at a date.
func Body(digest keys.Hash, date time.Time) []byte {
	var w wire.Writer
	w.Raw(digest[:])
	w.Int(date.UnixMilli())
	return w
}

// Signing says which host signed an index, under which manifest, and when by its own clock.
type Signing struct {
	Host     manifest.HostID
	Manifest uint64
	Date     time.Time
	// Replaced is set if the key is out of use, which it has been since ReplacedAt at the earliest.
	Replaced   bool
	ReplacedAt time.Time
	// Undated is the manifest that replaced it, if the chain lacks that one's file and so its date.
	Undated uint64
}

// Verify checks an index's signature.
func Verify(chain *manifest.Chain, index *qmeshv1.ArchiveIndex) (Signing, error) {
	s, err := signing.DecodeStatement(index.GetSignature(), Purpose)
	if err != nil {
		return Signing{}, err
	}
	key, err := s.Verify(chain)
	if err != nil {
		return Signing{}, err
	}
	var digest keys.Hash
	r := wire.NewReader(s.Body)
	r.Fill(digest[:])
	signed := Signing{Host: s.Host, Manifest: s.Manifest, Date: time.UnixMilli(r.Int()), Replaced: !chain.Latest().Trusts(s.Host, key)}
	if r.Finish() != nil || digest != Digest(index) {
		return Signing{}, errors.New("it was changed after it was signed")
	}
	if signed.Replaced {
		by := replacedBy(chain, s.Host, key, s.Manifest)
		if _, err := chain.At(by); err != nil {
			signed.Undated = by
		}
		signed.ReplacedAt = issuedBy(chain, by)
	}
	return signed, nil
}
