package link

import (
	"bytes"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
)

// anchorBytes is the shortest run that a delta takes from the last manifest.
const anchorBytes = 32

// maxCopies is how often, in all, a delta may copy the last manifest. Without
// it, a few bytes from a stranger would unfold into the largest of manifests.
const maxCopies = 2

// delta writes next as steps that each give some new bytes and then copy a run of
// last. A manifest of a megabyte would hold up a slow link's votes for seconds,
// while a change to it is mostly a few hundred bytes.
func delta(w *wire.Writer, last, next []byte) {
	anchors := make(map[[anchorBytes]byte]int, len(last)/anchorBytes)
	for at := 0; at+anchorBytes <= len(last); at += anchorBytes {
		anchors[[anchorBytes]byte(last[at:])] = at
	}
	step := func(fresh []byte, from, length int) {
		w.Bytes(fresh)
		w.Count(from)
		w.Count(length)
	}
	done, room := 0, maxCopies*len(last)
	for at := 0; at+anchorBytes <= len(next) && room >= anchorBytes; {
		from, ok := anchors[[anchorBytes]byte(next[at:])]
		if !ok {
			at++
			continue
		}
		length := anchorBytes
		for length < room && from+length < len(last) && at+length < len(next) && last[from+length] == next[at+length] {
			length++
		}
		step(next[done:at], from, length)
		at += length
		done, room = at, room-length
	}
	step(next[done:], 0, 0)
}

// applyDelta reads what delta wrote, up to the end of r.
func applyDelta(r *wire.Reader, last []byte) ([]byte, error) {
	var next bytes.Buffer
	for room := maxCopies * len(last); r.Left() > 0; {
		next.Write(r.Bytes(manifest.MaxBytes))
		from := r.Below(len(last) + 1)
		length := r.Below(min(len(last)-from, room) + 1)
		next.Write(last[from:][:length])
		room -= length
	}
	return next.Bytes(), r.Finish()
}
