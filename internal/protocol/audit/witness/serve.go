package witness

import (
	"cmp"
	"slices"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/pace"
	"github.com/quarantine-mesh/qmesh/internal/protocol/request"
)

const (
	// maxBriefs is the most that a neighbour asks for at once.
	maxBriefs = briefsPerHost * int(quietPeriod/time.Second)
	// maxFetches bounds the operators' audits in line from one asker, and fetchGap the rate at which they are served: 5 MB a second.
	maxFetches = 4
	fetchGap   = 6 * time.Millisecond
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
	bytes   pace.Allowance
	// These are of its latest challenge in full.
	incarnation core.Incarnation
	number      uint64
}

type fetch struct {
	back core.Path
	id   uint64
	from block.LogPosition
	size int
}

// challengedInFull answers each challenge of a possible witness once at most, so that a relay gains nothing by repeating it.
func (w *Witness) challengedInFull(packet core.Packet) {
	s, err := core.DecodeStatement(packet.Payload[1:], purposeChallenge)
	r := wire.NewReader(s.Body)
	to, number, _, c := wire.ID[core.HostID](r), r.Uint(), r.Byte(), readChallenge(r)
	if err != nil || r.Finish() != nil || to != w.env.Self || s.Host != packet.Origin || c.Incarnation != w.env.Incarnation || len(c.Heights) == 0 ||
		!slices.Contains(candidates(w.env.Manifest(), to), s.Host) {
		return
	}
	from := core.Entry(w.askers, s.Host)
	if cmp.Or(s.Incarnation.Compare(from.incarnation), cmp.Compare(number, from.number)) <= 0 || s.VerifyCurrent(w.env.Chain) != nil {
		return
	}
	from.incarnation, from.number = s.Incarnation, number
	back := packet.Path.Reversed()
	if len(back) > maxDetour+1 {
		back = w.env.Routes.Path(s.Host) // Witnesses are near, and may not have answers sent on a tour.
	}
	if len(back) > 1 {
		w.challenged(back, c)
	}
}

// challenged answers a neighbour or a witness with an entry for each height: its
// record, or nothing if that is not kept. The answer adds no signature, so damage cannot convict.
func (w *Witness) challenged(back core.Path, c Challenge) {
	from := core.Entry(w.askers, back[len(back)-1])
	if from.serving >= maxAsked || from.bytes.Debt(w.env.Now()) > time.Second {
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
		from.bytes.Spend(w.env.Now(), time.Duration(read)*byteTime)
		w.answer(back, c.ID, answer)
	})
}

func readRecords(log Log, c *Challenge) (answer wire.Writer, read int) {
	for _, height := range c.Heights {
		data := log.Record(height)
		read += len(data)
		if c.Brief {
			record, err := block.DecodeRecord(data)
			data = nil
			if err == nil {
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

// fetched queues an operator's audit. Each neighbour's side of the mesh has its own places in the line, and one asker gets only some of them.
func (w *Witness) fetched(f fetch) {
	waiting, own := 0, 0
	for _, other := range w.fetches {
		if other.back[1] == f.back[1] {
			waiting++
			if other.back[len(other.back)-1] == f.back[len(f.back)-1] {
				own++
			}
		}
	}
	if own < maxFetches && waiting < core.AskersPerLink*maxFetches {
		w.fetches = append(w.fetches, f)
		w.serveFetch()
	}
}

// pageGap is longer on a host that has little time to spare.
func (w *Witness) pageGap() time.Duration {
	if w.env.MailHold() > 0 {
		return packetGap
	}
	return fetchGap
}

func (w *Witness) serveFetch() {
	if w.fetching || len(w.fetches) == 0 {
		return
	}
	f := w.fetches[0]
	w.fetches, w.fetching = slices.Delete(w.fetches, 0, 1), true
	var page block.Page
	var err error
	w.work(func() { page, err = w.Log.Page(f.from, f.size) }, func() {
		if err != nil {
			w.env.Log.Error("cannot read the log for an audit", "cause", err)
		} else {
			w.answer(f.back, f.id, encodePage(page))
		}
		w.env.After(w.pageGap(), func() {
			w.fetching = false
			w.serveFetch()
		})
	})
}
