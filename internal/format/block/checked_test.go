package block

import (
	"slices"
	"testing"
)

func TestBatchPassesHonestRecordsAndStillProvesAFalseOne(t *testing.T) {
	l := newLine(t)
	in := l.send(a, b, nil, routed(1, a, b, c)...)
	falsified := l.send(b, c, []*Group{in.Receipt, {InclusionProof: in.Receipt.InclusionProof, Entries: make(Entries, entrySize)}})
	var records []*Record
	for _, h := range []hop{l.relayed(honest), falsified, l.relayed(honest)} {
		record, err := DecodeRecord(h.record)
		if err != nil {
			t.Fatal(err)
		}
		records = append(records, record)
	}
	// The false receipt has the height and the signature of a header that the auditor knows.
	checked := Check(l.chain, records, func(h *Header) bool { return *h == in.Header })
	if slices.ContainsFunc(records[0].headers(), func(h Header) bool { return !checked[h] }) {
		t.Error("the batch left out a header of an honest record")
	}
	for i, record := range records {
		if proof, err := checked.Replay(l.chain, record); err != nil || (proof != nil) != (i == 1) {
			t.Errorf("record %d gives %v, %v", i, proof, err)
		}
	}
}
