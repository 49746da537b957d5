package enrol

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/protocol/change"
)

// Record names the two files that list what an operator's key has signed. The one by the key
// follows it to an old copy of the office. The office's covers a copy of the key, and one that is kept read-only.
type Record struct {
	InOffice, ByKey string
	Remark          func(string)
}

// Note adds a manifest that the key is about to sign, or refuses as change.Signings.With does.
func (r Record) Note(b *manifest.Body, withdrawn string) error {
	var known change.Signings
	for _, path := range []string{r.InOffice, r.ByKey} {
		var listed change.Signings
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &listed)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s, the list of what this key has signed, cannot be read: %w; if it is damaged, see that the office has the newest manifest, and delete it", path, err)
		}
		known = append(known, slices.DeleteFunc(listed, func(s change.Signing) bool { return slices.Contains(known, s) })...)
	}
	slices.SortStableFunc(known, func(x, y change.Signing) int { return cmp.Compare(x.Number, y.Number) })
	known, err := known.With(b, withdrawn)
	if err != nil || len(known) == 0 {
		return err
	}
	text, err := json.MarshalIndent(known, "", " ")
	if err != nil {
		return err
	}
	inOffice, byKey := disk.Replace(r.InOffice, text, 0o644), disk.Replace(r.ByKey, text, 0o644)
	if inOffice != nil && byKey != nil {
		return fmt.Errorf("nothing can note that this key has signed it: %w", errors.Join(inOffice, byKey))
	}
	if err := cmp.Or(inOffice, byKey); err != nil {
		r.Remark(fmt.Sprintf("only one of two files notes that this key has signed it: %v", err))
	}
	return nil
}
