package block

import (
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// maxBatch bounds the memory of a batch. Larger ones are hardly cheaper a signature.
const maxBatch = 64

// Checked says of headers whether their signatures are known to be good. It only saves work:
// any other header is checked on its own, so no accusation rests on a batch.
type Checked map[Header]bool

// Check checks the signatures that the records hold, in batches and each only once. It takes
// known's word, if that is not nil, for headers that the caller has signed or checked before.
func Check(chain *manifest.Chain, records []*Record, known func(*Header) bool) Checked {
	checked := Checked{}
	var headers []Header
	var batch []keys.Signed
	for _, record := range records {
		for _, h := range record.headers() {
			if _, seen := checked[h]; seen {
				continue
			}
			checked[h] = known != nil && known(&h)
			if checked[h] {
				continue
			}
			statement := h.Statement()
			if signed, err := statement.Signed(chain); err == nil {
				headers, batch = append(headers, h), append(batch, signed)
			}
		}
	}
	for start := 0; start < len(batch); start += maxBatch {
		for i, good := range chain.Latest().Suite.VerifyBatch(batch[start:min(start+maxBatch, len(batch))]) {
			checked[headers[start+i]] = good
			if !good {
				return checked // A replay stops at the first bad one, and a liar must not cost more.
			}
		}
	}
	return checked
}

func (checked Checked) verify(chain *manifest.Chain, h Header) error {
	if checked[h] {
		return nil
	}
	_, err := h.Verify(chain)
	return err
}

// headers lists the record's own header, and those that it says its neighbours signed.
func (record *Record) headers() []Header {
	headers := []Header{record.Header}
	for i := range record.Received {
		headers = append(headers, record.Received[i].Header)
	}
	for i := range record.Sent {
		for _, leaf := range record.Sent[i].leaves {
			if leaf.tag == tagForwarded {
				headers = append(headers, leaf.inclusionProof.headerOver(record.Header.Host, leaf.to, keys.Sum(leaf.entries)))
			}
		}
	}
	return headers
}
