package verify

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

// wholeBytes is how much of a bundle's manifests stays as it was written. Release 1 wrote every
// manifest whole into every bundle, so beyond this they are kept as differences.
const wholeBytes = 16 << 20

// maxShrinking is how many times smaller than an earlier one a manifest may be, and still be kept as a difference.
const maxShrinking = 4

var noShelf = manifest.Shelf(func(uint64) ([]byte, error) { return nil, manifest.ErrMissing })

var errTooLarge = fmt.Errorf("larger than the limit of %d MiB", MaxBundle>>20)

// bundleReader takes a bundle's manifests out of its JSON one at a time.
type bundleReader struct {
	*json.Decoder
	// left counts down from MaxBundle. What a difference saves is given back.
	left      *io.LimitedReader
	manifests [][]byte
	bytes     int
	// largest is the size of the largest so far. A difference counts as the largest that it could unfold into.
	largest int
}

// splitBundle returns a bundle's manifests, and its JSON without them.
func splitBundle(from io.Reader) (manifests [][]byte, rest []byte, err error) {
	r := bundleReader{left: &io.LimitedReader{R: from, N: MaxBundle + 1}}
	r.Decoder = json.NewDecoder(r.left)
	rest, err = r.object()
	if r.left.N == 0 {
		return nil, nil, errTooLarge
	}
	return r.manifests, rest, err
}

func (r *bundleReader) object() ([]byte, error) {
	if err := r.expect(json.Delim('{')); err != nil {
		return nil, err
	}
	var fields [][]byte
	for r.More() {
		name, err := r.Token()
		value := json.RawMessage("[]") // The name stays, so that a second list of manifests is refused.
		if err == nil && name == "manifests" {
			err = r.list()
		} else if err == nil {
			err = r.Decode(&value)
		}
		if err != nil {
			return nil, err
		}
		field, _ := json.Marshal(name) // It is a string.
		fields = append(fields, append(append(field, ':'), value...))
	}
	if err := r.expect(json.Delim('}')); err != nil {
		return nil, err
	}
	if _, err := r.Token(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("text follows the bundle, at byte %d", r.InputOffset())
	}
	return fmt.Appendf(nil, "{%s}", bytes.Join(fields, []byte(","))), nil
}

func (r *bundleReader) list() error {
	if err := r.expect(json.Delim('[')); err != nil {
		return err
	}
	shelf := manifest.Shelf(func(number uint64) ([]byte, error) {
		if number > uint64(len(r.manifests)) {
			return nil, manifest.ErrMissing
		}
		return r.manifests[number-1], nil
	})
	for r.More() {
		var text json.RawMessage
		var file wrapperspb.BytesValue
		if err := r.Decode(&text); err != nil {
			return err
		}
		if err := protojson.Unmarshal(text, &file); err != nil {
			return err
		}
		kept := file.GetValue()
		r.largest = max(r.largest, len(kept))
		if _, err := noShelf.Whole(kept); err != nil {
			r.largest = manifest.MaxBytes
		}
		// Nothing is verified yet, so the work on a base must be in proportion to the bytes just read.
		if r.bytes > wholeBytes && r.largest <= maxShrinking*len(kept) {
			kept = shelf.Compact(kept)
			r.left.N += int64(len(file.GetValue())-len(kept)) * 4 / 3
		}
		r.manifests, r.bytes = append(r.manifests, kept), r.bytes+len(kept)
	}
	return r.expect(json.Delim(']'))
}

func (r *bundleReader) expect(want json.Delim) error {
	got, err := r.Token()
	if err == nil && got != want {
		return fmt.Errorf("want %v at byte %d", want, r.InputOffset())
	}
	return err
}
