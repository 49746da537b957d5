package witness

import (
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/request"
)

const (
	// maxBriefs is the most that a neighbour asks for at once.
	maxBriefs = briefsPerHost * int(quietPeriod/time.Second)
	// maxFetches bounds the operators' audits in line, and fetchGap the rate at which they are served: 5 MB a second.
	maxFetches = 32
	fetchGap   = 25 * time.Millisecond
	// byteTime limits what one challenger can have read and sent: 4 MB a second, after a burst of one second.
	byteTime = 250 * time.Nanosecond
)

// server is the state of the answers that this host owes.
type server struct {
	askers   map[core.HostID]*asker
	fetches  []fetch
	fetching bool
}

type asker struct {
	serving int
	// paidUntil is when the bytes sent to it will have been earned.
	paidUntil time.Duration
}

type fetch struct {
	back core.Path
	id   uint64
	from block.LogPosition
}

// challenged answers a neighbour or a witness with an entry for each height: its
// record, or nothing if that is not kept. The answer adds no signature, so damage cannot convict.
func (w *Witness) challenged(packet core.Packet, c Challenge) {
	entitled := c.Brief && len(packet.Path) == 2 && len(c.Heights) <= maxBriefs ||
		!c.Brief && slices.Contains(candidates(w.env.Manifest(), w.env.Self), packet.Origin)
	if !entitled {
		return
	}
	if w.askers[packet.Origin] == nil {
		w.askers[packet.Origin] = &asker{}
	}
	from := w.askers[packet.Origin]
	if from.serving >= maxAsked || from.paidUntil > w.env.Now()+time.Second {
		return
	}
	if c.Incarnation != w.env.Incarnation {
		c.Heights = nil
	}
	from.serving++
	var answer wire.Writer
	var read int
	w.work(func() { answer, read = readRecords(w.Log, &c) }, func() {
		from.serving--
		from.paidUntil = max(from.paidUntil, w.env.Now()) + time.Duration(read)*byteTime
		w.answer(packet.Path.Reversed(), c.ID, answer)
	})
}

func readRecords(log Log, c *Challenge) (answer wire.Writer, read int) {
	for _, height := range c.Heights {
		data := log.Record(height)
		read += len(data)
		if c.Brief {
			record, err := block.DecodeRecord(data)
			if data = nil; err == nil {
				data = record.Brief()
			}
		}
		if len(answer)+len(data)+8 > maxAnswer {
			break
		}
		answer.Bytes(data)
	}
	return answer, read
}

func (w *Witness) answer(back core.Path, id uint64, answer []byte) {
	for _, packet := range request.Answer(PacketAnswer, id, answer) {
		if !w.send(back, packet) {
			return
		}
	}
}

// fetched queues an operator's audit. Hosts take turns, one page each.
func (w *Witness) fetched(packet core.Packet, id uint64, from block.LogPosition) {
	if len(w.fetches) < maxFetches && !slices.ContainsFunc(w.fetches, func(f fetch) bool { return f.back[len(f.back)-1] == packet.Origin }) {
		w.fetches = append(w.fetches, fetch{packet.Path.Reversed(), id, from})
		w.serveFetch()
	}
}

func (w *Witness) serveFetch() {
	if w.fetching || len(w.fetches) == 0 {
		return
	}
	f := w.fetches[0]
	w.fetches, w.fetching = slices.Delete(w.fetches, 0, 1), true
	var page block.Page
	var err error
	w.work(func() { page, err = w.Log.Page(f.from, pageSize) }, func() {
		if err != nil {
			w.env.Log.Error("cannot read the log for an audit", "cause", err)
		} else {
			w.answer(f.back, f.id, encodePage(page))
		}
		w.env.After(fetchGap, func() {
			w.fetching = false
			w.serveFetch()
		})
	})
}
