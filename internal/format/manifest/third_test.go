package manifest_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/wire"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// office holds a network of two hosts, whose second manifest has retired its authority.
type office struct {
	*setup.Network
}

var thirdSettings = manifest.Settings{Version: 3, Witnesses: 5, AuditOneIn: 100}

func newOffice() office {
	body := sim.Layout("a-b")
	body.Issued, body.Settings = sim.Epoch, thirdSettings
	o := office{tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, body))}
	o.Chain = tooltest.Must(o.extend(o.next(func(d *manifest.Draft) { d.Authorities[0].Retired = true })))
	return o
}

func (o office) next(change func(*manifest.Draft)) *manifest.Draft {
	last := o.Chain.Latest()
	draft := last.Next(last.Issued.Add(time.Hour), "")
	change(draft)
	draft.SetTerms(last)
	return draft
}

func (o office) extend(draft *manifest.Draft) (*manifest.Chain, error) {
	draft.Sign(keys.Standard.NewSigner(o.Operator.Signing))
	return o.Chain.Extend(draft.Encode())
}

func (o office) clear(d *manifest.Draft, host manifest.HostID) {
	d.Clear(o.Chain.Latest(), host, keys.Standard.NewSigner(o.Secrets[host].Signing))
}

// fill uses every field of the third layout but the clearance.
func (o office) fill(d *manifest.Draft) {
	slot := d.Authorities[0].SlotAt(sim.Epoch)
	d.Trial, d.ArchiveKeep = true, 48*time.Hour
	d.Switch = manifest.Switch{
		From: manifest.Release{Name: "5", Reads: 5, Builds: []manifest.Build{{Architecture: "amd64", SHA256: keys.Hash{5}}}},
		To:   manifest.Release{Name: "6.1", Reads: 6, Builds: []manifest.Build{{Architecture: "amd64", SHA256: keys.Hash{1}}, {Architecture: "arm", SHA256: keys.Hash{2}}}},
		At:   sim.Epoch.Add(72 * time.Hour), Format: 6,
	}
	d.Feeders = []manifest.Feeder{
		{
			Name: "Mill 3", Substation: "Mill", Gateways: []manifest.AgentID{1, 0}, Device: "rtu", Points: []manifest.Point{{Key: "position", Value: "bi:3"}, {Key: "trip", Value: "bo:3"}},
			UsualKW: 4200, Group: "north", Priority: 2, Ordered: true, UnderFrequency: true, LongestOff: time.Hour,
		},
		{Name: "Hospital", Substation: "Mill", Gateways: []manifest.AgentID{1}, Device: "rtu", Retired: true},
	}
	d.Grants = []manifest.Grant{{Rotation: time.Minute, Groups: []string{"north"}, LimitKW: 40_000, AloneKW: 10_000, Approvers: []manifest.AgentID{1}}}
	d.Ends = []manifest.End{
		{Term: 1, Manifest: d.Network, Below: slot + 1900},
		{Term: 2, Manifest: keys.Hash{3}, From: slot + 5, Below: slot + 9, Seal: keys.Hash{4}},
	}
}

func TestThirdLayoutKeepsEveryFieldAndItsPublishedBytes(t *testing.T) {
	o := newOffice()
	draft := o.next(o.fill)
	o.clear(draft, 1)
	m := tooltest.Must(o.extend(draft)).Latest()
	fields := func(b *manifest.Body) []any {
		return []any{b.Trial, b.ArchiveKeep, b.Switch, b.Feeders[0], b.Feeders[1].Retired, b.Grants, b.Ends, b.Clearance}
	}
	if !reflect.DeepEqual(fields(&m.Body), fields(&draft.Body)) {
		t.Errorf("it came back as %+v", fields(&m.Body))
	}
	published := tooltest.Must(os.ReadFile("../../../spec/vectors/format-3.hex"))
	if want := hex.EncodeToString(m.File()); strings.Join(strings.Fields(string(published)), "") != want {
		t.Errorf("format-3.hex is not %s", want)
	}
	changes := strings.Join(manifest.Changes(&o.Chain.Latest().Body, &m.Body), "\n")
	for _, want := range []string{"is a trial", "48h", "FINAL", "on arm", `"Mill 3": shed by order or`, `"bo:3"`, `above 10000 kW with the approval of one of ["b"]`, "term 2, of manifest 0300"} {
		if !strings.Contains(changes, want) {
			t.Errorf("the changes lack %s:\n%s", want, changes)
		}
	}
}

func TestBadThirdLayoutIsRefusedWithItsCause(t *testing.T) {
	o := newOffice()
	for want, change := range map[string]func(*manifest.Draft){
		"begins with a letter":          func(d *manifest.Draft) { d.Switch.To.Name = "../bin" },
		"there is no way back to it":    func(d *manifest.Draft) { d.Switch.To = d.Switch.From },
		"needs 1 to 16 builds":          func(d *manifest.Draft) { d.Switch.To.Builds = nil },
		`"amd64" is misspelt, repeated`: func(d *manifest.Draft) { d.Switch.To.Builds[1].Architecture = "amd64" },
		`"Mill 3" is listed twice`:      func(d *manifest.Draft) { d.Feeders[1].Name = "Mill 3" },
		"different, known gateways":     func(d *manifest.Draft) { d.Feeders[0].Gateways[0] = 2 },
		"its authority is unknown":      func(d *manifest.Draft) { d.Feeders[0].Authority = 1 },
		`point "position" is repeated`:  func(d *manifest.Draft) { d.Feeders[0].Points[1].Key = "position" },
		"is not a proposer":             func(d *manifest.Draft) { d.Authorities[0].Proposers = []manifest.AgentID{1} },
		"one that no feeder has":        func(d *manifest.Draft) { d.Grants[0].Groups[0] = "south" },
		"other than its own":            func(d *manifest.Draft) { d.Grants[0].Approvers[0] = 0 },
		"names nobody to give one":      func(d *manifest.Draft) { d.Grants[0].Approvers = nil },
		"over its limit of 40000 kW":    func(d *manifest.Draft) { d.Grants[0].AloneKW = 40_001 },
		"grant 2 is repeated":           func(d *manifest.Draft) { d.Grants = append(d.Grants, d.Grants[0]) },
		"still to come":                 func(d *manifest.Draft) { d.Ends[1].Below = d.Authorities[0].SlotAt(d.Issued) + 2 },
		"end 3 names":                   func(d *manifest.Draft) { d.Ends = append(d.Ends, d.Ends[0]) },
		"has retired term 2":            func(d *manifest.Draft) { d.Ends[1].Manifest = d.Previous },
		"go back to an earlier layout":  func(d *manifest.Draft) { d.Settings.Version = 2 },
		"is for another draft":          func(d *manifest.Draft) { o.clear(d, 1); d.Links = nil },
		"no host of the mesh has":       func(d *manifest.Draft) { o.clear(d, 1); d.Clearance.Host = 0 },
	} {
		draft := o.next(o.fill)
		change(draft)
		if _, err := o.extend(draft); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}

func TestEndsAndFeedersStayAndAClearanceDoesNot(t *testing.T) {
	o := newOffice()
	draft := o.next(o.fill)
	o.clear(draft, 0)
	o.Chain = tooltest.Must(o.extend(draft))
	for want, change := range map[string]func(*manifest.Draft){
		"may not be changed or deleted": func(d *manifest.Draft) { d.Ends[0].Below-- },
		"cannot be lowered to 5":        func(d *manifest.Draft) { d.Switch.Format-- },
		"each later one names one":      func(d *manifest.Draft) { d.Switch = manifest.Switch{} },
		"but not deleted":               func(d *manifest.Draft) { d.Feeders = d.Feeders[:1] },
		`"Hospital" may not be renamed`: func(d *manifest.Draft) { d.Feeders[1].Name = "Mall" },
	} {
		if _, err := o.extend(o.next(change)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
	later := tooltest.Must(o.extend(o.next(func(*manifest.Draft) {})))
	if later.Latest().Clearance != nil {
		t.Error("the clearance has passed to the next manifest")
	}
	excerpt := tooltest.Must(manifest.NewChain(keys.Standard, tooltest.Must(later.Excerpt(0, 1))...))
	for _, chain := range []*manifest.Chain{later, excerpt} {
		if own, _ := chain.EndOf(0, 1); own != draft.Ends[0] || !slices.Equal(chain.Latest().LeftEnds(0), draft.Ends[1:]) {
			t.Errorf("the term's end is %+v, and the left ones are %+v", own, chain.Latest().LeftEnds(0))
		}
	}
}

// The file is put together as spec/basics.md says, with a field to come in its header and content that no release can read.
func TestHeaderOfALaterFormatIsCheckedAloneAndNamesItsRelease(t *testing.T) {
	o := newOffice()
	last, operator, content := o.Chain.Latest(), keys.Standard.NewSigner(o.Operator.Signing), []byte("to come")
	network, key, contentHash := last.NetworkID(), operator.Public(), keys.Sum(content)
	header := wire.Writer(slices.Concat(network[:], []byte{3}, last.Hash[:], []byte{0, 0, 1}, key[:], []byte{1, manifest.Version + 1, 5, 100, 0, 1, 1}, contentHash[:], make([]byte, 32)))
	header.Bytes([]byte("\x01\x016\x06\x00\x037.0\x07\x00\x00\x07a field to come"))
	signature := operator.Sign(keys.Digest(network, 6, "manifest", header))
	file := slices.Concat([]byte("QMESH-MANIFEST\n\x06"), header, []byte{1}, key[:], signature[:], content)
	if _, err := o.Chain.Extend(file); !errors.Is(err, manifest.ErrUnknownVersion) || !strings.Contains(err.Error(), `release "7.0"`) {
		t.Errorf("got %v", err)
	}
	if _, err := o.Chain.Extend(bytes.Replace(file, []byte("7.0"), []byte("7.1"), 1)); !errors.Is(err, manifest.ErrTooFewSignatures) {
		t.Errorf("with another release's name: %v", err)
	}
}

func TestNetworkOfAnEarlierFormatMovesToTheThirdAndKeepsItsTerms(t *testing.T) {
	for _, version := range []byte{1, 2} {
		body := sim.Layout("a-b")
		body.Settings = manifest.DefaultSettings
		body.Settings.Version = version
		o := office{tooltest.Must(setup.Build(keys.Standard, keys.Seed{}, body))}
		first := o.Chain.Latest()
		longer := tooltest.Must(o.extend(o.next(func(d *manifest.Draft) { d.Authorities[0].WinPermille++ })))
		for _, files := range [][][]byte{longer.Files(), tooltest.Must(longer.Excerpt(0, 1))} {
			opened := tooltest.Must(manifest.NewChain(keys.Standard, files...))
			term := tooltest.Must(opened.Term(0, 1))
			if opened.Latest().Settings.Version != 3 || term.Digest("example", nil) != first.Digest("example", nil) {
				t.Errorf("from format %d it is in %d, and its first term in %d", version, opened.Latest().Settings.Version, term.Settings.Version)
			}
		}
	}
}
