package history

import (
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A batch asks a peer for brief pages of up to maxBatch authorities, under one signature. The peer
// answers as many as fit in batchBytes, and the rest are asked again.
const maxBatch, batchBytes = 16, 4 * briefBytes

// askTogether is ask for a brief page. It shares a packet with the others that this event has for the same peer.
func (h *History) askTogether(a asking) {
	p := h.peer(a.to)
	if p.outbox = append(p.outbox, a); len(p.outbox) > 1 {
		return
	}
	h.env.After(0, func() {
		for all := p.outbox; len(all) > 0; all = all[min(len(all), maxBatch):] {
			h.ask(h.batchOf(all[:min(len(all), maxBatch)]))
		}
		p.outbox = nil
	})
}

// batchAnswer is the answer to one request of a batch.
type batchAnswer struct {
	marks []*Mark
	body  []byte
}

func (h *History) batchOf(parts []asking) asking {
	if len(parts) == 1 {
		return parts[0]
	}
	var w wire.Writer
	batch := asking{to: parts[0].to, brief: true, more: len(parts) - 1}
	wire.PutList(&w, parts, func(w *wire.Writer, a asking) {
		wire.PutID(w, a.authority)
		w.Bytes(a.body)
		batch.blame, batch.flood = batch.blame || a.blame, batch.flood || a.flood
	})
	batch.query = query{kind: kindPages, body: w}
	batch.wanted = func() (wanted bool) {
		for _, a := range parts {
			wanted = wanted || a.wanted()
		}
		return wanted
	}
	batch.done = func(r *wire.Reader) {
		answers := readBatchAnswers(r, len(parts))
		for i, a := range parts {
			switch {
			case len(answers) == 0:
				a.done(nil)
			case i >= len(answers):
				h.askTogether(a)
			case len(answers[i].body) == 0:
				a.done(nil)
			default:
				h.takeMarks(a.to, answers[i].marks, func() { a.done(wire.NewReader(answers[i].body)) })
			}
		}
	}
	return batch
}

func readBatchAnswers(r *wire.Reader, limit int) []batchAnswer {
	if r == nil {
		return nil
	}
	answers := wire.List(r, limit, func(r *wire.Reader) batchAnswer { return batchAnswer{readMarks(r), r.Bytes(maxAnswer)} })
	if r.Finish() != nil {
		return nil
	}
	return answers
}

func (h *History) onPages(asker core.HostID, r *wire.Reader, answer respond) {
	queries := readBatch(r)
	if r.Finish() != nil {
		return
	}
	var answers, w wire.Writer
	count := 0
	for ; count < len(queries) && len(answers) < batchBytes; count++ {
		if count > 0 {
			h.charge(asker)
		}
		var part batchAnswer
		h.serve(asker, queries[count], func(marks []*Mark, body []byte) { part = batchAnswer{marks, body} })
		putMarks(&answers, part.marks)
		answers.Bytes(part.body)
	}
	w.Count(count)
	w.Raw(answers)
	answer(nil, w)
}

func readBatch(r *wire.Reader) []query {
	return wire.List(r, maxBatch, func(r *wire.Reader) query {
		return query{kindPage, wire.ID[manifest.AuthorityID](r), r.Bytes(core.MaxPayload)}
	})
}
