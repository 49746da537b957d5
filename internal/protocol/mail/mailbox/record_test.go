package mailbox

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/mark"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/mail/expiry"
)

func TestRecordsMatchTheirPage(t *testing.T) {
	page, err := os.ReadFile("../../../../spec/mail.md")
	if err != nil {
		t.Error(err)
	}
	payloads, err := Pack([][]byte{[]byte("open"), nil})
	if err != nil {
		t.Fatal(err)
	}
	var messages, told wire.Writer
	stream, known := Stream{From: 1, To: 2, Session: 3}, Mark{Sequence: 6, Gaps: []mark.Range{{First: 4, Last: 5}}}
	putRun(&messages, runHeader{stream: stream, known: known, settled: 6, brief: true, lifetime: time.Second, present: true}, &run{first: 7, payloads: payloads, Expiry: expiry.At(time.Second)})
	putStatus(&told, stream, status{synced: 8, held: []mark.Range{{First: 7, Last: 8}}, consumed: known})
	for _, record := range [][]byte{messages, told} {
		if !strings.Contains(string(page), hex.EncodeToString(record)) {
			t.Errorf("the page lacks the vector %x", record)
		}
	}
}

// Hear hands the mailbox a record as if the host of an agent had sealed it.
func (m *Mailbox) Hear(from AgentID, record []byte) error { return m.peerOf(from).Record(record) }

// Garble puts bytes into the stream to the host of an agent, ahead of the next records.
func (m *Mailbox) Garble(to AgentID, data []byte) {
	p := m.peerOf(to)
	p.early.Raw(data)
	p.channel.Wake()
}

// ClaimDropped tells the receiver's host that this one has had every message of a stream above some number.
func (m *Mailbox) ClaimDropped(s Stream, above uint64) {
	m.peerOf(s.To).say(kindDropped, s, func(w *wire.Writer) {
		w.Uint(above)
		w.Uint(MaxSequence)
		if had := m.in.streams[s]; had != nil {
			had.counterfoil.put(w)
		} else {
			m.counterfoilOf(s, MaxSequence).put(w)
		}
	})
}

// ResendGrace is how long a message waits at most for an earlier one that may come again.
const ResendGrace = resendGrace

// StartGrace is how long a starting host waits at most for the word of a sender's host.
const StartGrace = startGrace
