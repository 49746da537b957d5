package mailbox

import (
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// tableOldInStreams is what format versions 1 and 2 had for tableInStreams. Its rows gave blanks no place.
const tableOldInStreams core.Table = "mail-read"

// oldStream is how far such a row said that a stream had gaps, and that messages were missing.
type oldStream struct {
	*inStream
	dropped, missing uint64
	missingUntil     time.Duration
}

// readOldStreams comes before the runs are read. Rows of version 1 end before the fields that were added since.
func (m *Mailbox) readOldStreams() (streams []oldStream, rows [][]byte) {
	m.env.Disk.Scan(tableOldInStreams, nil, func(row, value []byte) bool {
		rows = append(rows, row)
		key, r, old, life := wire.NewReader(row), wire.NewReader(value), oldStream{}, uint64(0)
		stream, consumed, listUntil := readStream(key), readMark(r), readMillis(r)
		keepUntil, listed, sender := listUntil+RepeatWithin, true, keys.Public{}
		if r.Left() > 0 {
			keepUntil, listed, old.dropped, old.missing, life = readMillis(r), r.Bool(), readSequence(r), readSequence(r), r.Uint()
			r.Fill(sender[:])
		}
		if key.Finish() != nil || r.Finish() != nil || m.in.streams[stream] != nil {
			return true
		}
		if sender != m.keyOf(stream.From) { // Lives had no era, and so could not be compared under different keys.
			life = 0
		}
		old.inStream = m.restoreStream(stream, consumed, keepUntil, listed, min(life, incarnationMask))
		old.missingUntil = max(m.env.Now()+startGrace, listUntil-markMargin-m.ageAtStart)
		streams = append(streams, old)
		return true
	})
	return streams, rows
}

// migrate comes after the runs are read. It deletes the old rows only behind the new ones.
func (m *Mailbox) migrate(streams []oldStream, rows [][]byte) {
	for _, old := range streams {
		if old.dropped > old.have {
			m.restoreEntry(old.inStream, &inRun{run: run{first: old.have + 1, blank: old.dropped - old.have}})
		}
		if old.missing > old.have {
			m.restoreEntry(old.inStream, &inRun{run: run{first: old.have + 1, blank: old.missing - old.have, deadline: old.missingUntil}, missing: true})
		}
		m.env.Disk.Put(tableInStreams, streamKey(old.Stream), m.encodeIn(old.inStream))
	}
	for _, row := range rows {
		m.env.Disk.Delete(tableOldInStreams, row)
	}
}
