package history

import (
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/tally"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

// A list is full once it has leastIDs slots and firstIDRoom bytes, or up to maxIDDoublings times twice as many bytes if the asker wants. It never has over mostIDs.
const leastIDs, mostIDs, firstIDRoom, maxIDDoublings = 128, 1024, 2 << 10, 4

// usedID is the motion id of a slot's saved round. It is empty for one that failed.
type usedID struct {
	slot uint64
	id   string
}

// idList is one host's word on the first ids of a span.
type idList struct {
	ids     []usedID
	encoded wire.Writer
	// votes counts the answers that have given it.
	votes int
}

func (l *idList) add(used usedID) {
	l.ids = append(l.ids, used)
	l.encoded.Uint(used.slot)
	l.encoded.Text(used.id)
}

// fills reports whether the list has no room for more. It then says nothing of later slots.
func (l *idList) fills(doublings int) bool {
	return len(l.ids) >= leastIDs && len(l.encoded) >= firstIDRoom<<doublings || len(l.ids) >= mostIDs
}

// extraRequests returns how many more requests than one a long list counts as.
func (l *idList) extraRequests() int { return (len(l.ids) - 1) / leastIDs }

// onIDs lists the first ids of a span. If the asker has that very list from others, its hash is the whole answer.
func (l *Log) onIDs(asker core.HostID, r *wire.Reader, answer func([]byte)) {
	span, doublings := Span{From: r.Uint(), Below: r.Uint()}, r.Below(maxIDDoublings+1)
	var held keys.Hash
	r.Fill(held[:])
	if r.Finish() != nil {
		return
	}
	list := l.listIDs(span, doublings)
	for range list.extraRequests() {
		l.charge(asker)
	}
	hash := keys.Sum(list.encoded)
	var w wire.Writer
	l.standing(true).Put(&w)
	w.Raw(hash[:])
	if hash != held {
		w.Raw(list.encoded)
	}
	answer(w)
}

func (l *Log) listIDs(span Span, doublings int) (list idList) {
	for {
		slots := slices.Concat(l.numbers(prunedIDTable, span, leastIDs), l.decided(span, leastIDs))
		slices.Sort(slots)
		slots = slices.Compact(slots)
		for _, slot := range slots[:min(len(slots), leastIDs)] {
			id := string(l.env.Disk.Get(prunedIDTable, l.key(slot)))
			if record := l.Record(slot); record != nil && record.Saved() {
				id = record.Motion.ID
			}
			if list.add(usedID{slot, id}); list.fills(doublings) {
				return list
			}
			span.From = slot + 1
		}
		if len(slots) < leastIDs {
			return list
		}
	}
}

// idLists holds the different lists that hosts have given of one span, by their hashes.
type idLists struct {
	all       map[keys.Hash]*idList
	commonest keys.Hash
}

// read takes the end of an answer.
func (all *idLists) read(r *wire.Reader, span Span) (*idList, bool) {
	var hash keys.Hash
	r.Fill(hash[:])
	encoded := r.Rest()
	list := all.all[hash]
	if list == nil {
		list = decodeIDs(encoded, span)
	}
	if r.Err() != nil || list == nil || keys.Sum(list.encoded) != hash {
		return nil, false
	}
	if all.all == nil {
		all.all, all.commonest = map[keys.Hash]*idList{}, hash
	}
	all.all[hash] = list
	if list.votes++; list.votes > all.all[all.commonest].votes {
		all.commonest = hash
	}
	return list, true
}

// decodeIDs returns nil unless the slots rise within the span.
func decodeIDs(encoded []byte, span Span) *idList {
	list := &idList{}
	for r := wire.NewReader(encoded); len(list.encoded) < len(encoded); {
		used := usedID{r.Uint(), r.Text(tally.MaxMotionID)}
		if r.Err() != nil || used.slot < span.From || used.slot >= span.Below || list.fills(maxIDDoublings) {
			return nil
		}
		span.From = used.slot + 1
		list.add(used)
	}
	return list
}
