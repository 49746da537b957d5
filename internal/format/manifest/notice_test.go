package manifest_test

import (
	"bytes"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestHeadsAloneShowTheNewestSwitchAcrossAChangeOfOperators(t *testing.T) {
	o, heir := newOffice(), keys.Standard.NewSigner(keys.Seed{9})
	held := o.Chain
	handover := o.next(func(d *manifest.Draft) { d.Operators = []keys.Public{heir.Public()} })
	handover.Sign(heir)
	usurped := handover.Encode()
	o.Chain = tooltest.Must(o.extend(handover))
	for _, change := range []func(*manifest.Draft){func(*manifest.Draft) {}, o.fill} {
		draft := o.next(change)
		draft.Ends = nil
		draft.Sign(heir)
		o.Chain = tooltest.Must(o.Chain.Extend(draft.Encode()))
	}
	heads, want := tooltest.Must(o.Chain.Heads(held.Latest().Number)), o.Chain.Latest()
	if notice, err := held.LaterNotice(heads...); err != nil || len(heads) != 2 || notice.Number != want.Number || notice.Switch.ID() != want.Switch.ID() {
		t.Fatalf("%d heads gave %+v, %v", len(heads), notice, err)
	}
	for name, forged := range map[string][][]byte{
		"another release":       {heads[0], bytes.Replace(heads[1], []byte("6.1"), []byte("6.2"), 1)},
		"no change of operator": {heads[1]},
		"a usurper":             {usurped, heads[1]},
		"nothing newer":         tooltest.Must(held.Heads(1)),
	} {
		if _, err := held.LaterNotice(forged...); err == nil {
			t.Errorf("heads with %s were believed", name)
		}
	}
}
