package enrol

import (
	"bytes"
	"encoding/pem"
	"strings"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/inventory"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

var operator = keys.Standard.NewSigner(keys.Seed{99})

func entry(name string, seed byte) manifest.Host {
	return setup.Enrol(name, name+":7400", keys.Standard.NewSigner(keys.Seed{seed}), 2)
}

// rotate enrols a host's next key, for which its present one vouches.
func (w Wanted) rotate(name string, present, next byte) {
	w.Enrolments[name] = entry(name, next)
	w.Vouchers[name] = keys.Standard.NewSigner(keys.Seed{present}).Sign(digest(purposeVoucher, w.Enrolments[name]))
}

func triangle(t *testing.T) Wanted {
	mesh, err := topology.Parse("mesh.csv", strings.NewReader("a,b\nx,y\ny,z\nz,x\n"))
	if err != nil {
		t.Fatal(err)
	}
	agents := []inventory.Agent{{Name: "ax", Host: "x"}, {Name: "ay", Host: "y"}, {Name: "az", Host: "z"}}
	return Wanted{
		Vouchers: map[string]keys.Signature{}, Mesh: mesh, Operators: []keys.Public{operator.Public()}, Trial: new(true),
		Inventory:  &inventory.Inventory{Agents: agents, Authorities: []*inventory.Authority{{Name: "main", Voters: agents, Proposers: agents}}},
		Enrolments: map[string]manifest.Host{"x": entry("x", 1), "y": entry("y", 2), "z": entry("z", 3)},
	}
}

func extend(t *testing.T, chain *manifest.Chain, wanted Wanted) *manifest.Chain {
	t.Helper()
	draft, err := Draft(chain, wanted, time.Now())
	if err != nil {
		t.Fatal(err)
	}
	if complete, err := Approve(chain, draft, operator.Public(), SigningWith(operator)); err != nil || !complete {
		t.Fatalf("complete %v: %v", complete, err)
	}
	chain, err = Adopt(chain, draft.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return chain
}

func TestARevokedHostStaysOutUntilItEnrolsANewKey(t *testing.T) {
	wanted := triangle(t)
	chain := extend(t, nil, wanted)
	revoking := wanted
	revoking.Revoke = []string{"z"}
	chain = extend(t, extend(t, chain, revoking), wanted) // The second draft still finds z in every file.
	if m := chain.Latest(); m.Active(2) || len(m.Links) != 1 || len(m.Authorities[0].Voters) != 2 || m.Authorities[0].Term != 2 {
		t.Fatalf("after the revocation: %s", strings.Join(m.Facts(), "\n"))
	}

	draft := chain.Latest().Next(time.Now(), "")
	draft.Hosts[2].Retired = false
	if _, err := Approve(chain, draft, operator.Public(), SigningWith(operator)); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Fatalf("a draft that brings the old key back: %v", err)
	}

	wanted.Enrolments["z"], wanted.Readmit = entry("z", 4), []string{"z"}
	if m := extend(t, chain, wanted).Latest(); !m.Active(2) || m.Hosts[2].Key != wanted.Enrolments["z"].Key || len(m.Authorities[0].Voters) != 3 {
		t.Fatalf("after the readmission: %s", strings.Join(m.Facts(), "\n"))
	}
}

func TestOnlyAHostThatTheOperatorNamesIsReadmitted(t *testing.T) {
	wanted := triangle(t)
	chain := extend(t, nil, wanted)
	for name, cause := range map[string]string{"z": "only with a new key", "w": "no host"} {
		wanted.Readmit = []string{name}
		if _, err := Draft(chain, wanted, time.Now()); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("readmitting %s: %v", name, err)
		}
	}
	wanted.Enrolments["y"], wanted.Readmit = entry("y", 4), []string{"y"}
	wanted.rotate("z", 3, 5)
	chain = extend(t, chain, wanted)
	wanted.Readmit = nil
	wanted.rotate("z", 5, 6)
	chain = extend(t, chain, wanted)
	if m := chain.Latest(); m.RotatedSince(1) != 0 || m.RotatedSince(2) != 1 {
		t.Errorf("after y's readmission and two rotations of z: %v", m.Rotations)
	}
	wanted.Enrolments["z"], wanted.Vouchers["z"], wanted.Readmit = entry("z", 7), keys.Signature{}, []string{"z"}
	if m := tooltest.Must(Draft(chain, wanted, time.Now())); len(m.Rotations) != 0 {
		t.Errorf("after z's readmission: %v", m.Rotations)
	}
}

func TestASeatKeyThatItsHostDoesNotHoldIsRefused(t *testing.T) {
	wanted := triangle(t)
	wanted.Enrolments["z"].Seats[0].Key = wanted.Enrolments["y"].Seats[1].Key
	if _, err := Draft(nil, wanted, time.Now()); err == nil || !strings.Contains(err.Error(), `host "z", seat 0`) {
		t.Fatalf("got %v", err)
	}
}

func TestABadSealingKeyIsRefused(t *testing.T) {
	tooltest.Slow(t)
	const weak = `host "z", sealing key: weak or malformed key`
	good := entry("z", 3).Seal
	unreduced := good
	unreduced[31] |= 0x80
	point, err := new(curve.EdwardsPoint).SetMontgomery((*curve.MontgomeryPoint)(&good), 0)
	if err != nil {
		t.Fatal(err)
	}
	mixed := new(curve.MontgomeryPoint).SetEdwards(point.Add(point, curve.EIGHT_TORSION[1]))
	chain := extend(t, nil, triangle(t))
	for name, c := range map[string]struct {
		seal keys.SealKey
		want string
	}{
		"zeros":                      {keys.SealKey{}, weak},
		"of order four":              {keys.SealKey{1}, weak},
		"off the curve":              {keys.SealKey{2}, weak},
		"not canonical":              {unreduced, weak},
		"with a part of small order": {keys.SealKey(*mixed), weak},
		"another host's":             {entry("y", 2).Seal, `hosts "y" and "z" have the same sealing key`},
	} {
		wanted := triangle(t)
		host := entry("z", 4)
		host.Seal = c.seal
		wanted.Enrolments["z"] = host
		for _, after := range []*manifest.Chain{nil, chain} {
			if _, err := Draft(after, wanted, time.Now()); err == nil || err.Error() != c.want {
				t.Errorf("%s: got %v", name, err)
			}
		}
	}
}

func TestAnEnrolmentChangedOnItsWayIsRefused(t *testing.T) {
	host, file, err := Request("x", "x:7400", operator, nil, 1)
	if got, errParse := parse(file); err != nil || errParse != nil || got.Fingerprint() != host.Fingerprint() {
		t.Fatal(err, errParse)
	}
	block, _ := pem.Decode(file)
	block.Bytes = bytes.Replace(block.Bytes, []byte("x:7400"), []byte("y:7400"), 1)
	if _, err := parse(pem.EncodeToMemory(block)); err == nil {
		t.Fatal("accepted")
	}
}

func TestWhatNoHostCouldUseIsRefusedBeforeAnyoneSigns(t *testing.T) {
	chain := extend(t, nil, triangle(t))
	address := func(text string) func(*manifest.Draft) { return func(d *manifest.Draft) { d.Hosts[0].Address = text } }
	agent := func(name string) func(*manifest.Draft) {
		return func(d *manifest.Draft) { d.Agents = append(d.Agents, manifest.Agent{Name: name}) }
	}
	for _, c := range []struct {
		want   string
		change func(*manifest.Draft)
	}{
		{"", address("10.0.0.1:7400,[2001:db8::1]:7400,x_1.example.:7401")},
		{"no port", address("x:74000")},
		{"no port", address("x:7400,x:0")},
		{"no single machine", address("0.0.0.0:7400")},
		{"link-local", address("[fe80::1]:7400")},
		{"no single machine", address(":7400")},
		{"neither an IP address nor", address("10.0.0.256:7400")},
		{"neither an IP address nor", address("sub station:7400")},
		{"have the same address", address("Y:7400")},
		{"cannot be seen", agent("ax\u200b")},
		{"another spelling", agent("AX")},
		{"another seat has the same key", func(d *manifest.Draft) { d.Hosts[0].Seats = append(d.Hosts[0].Seats, d.Hosts[1].Seats[0]) }},
		{"kept offline", func(d *manifest.Draft) { d.Operators, d.OperatorNames = append(d.Operators, d.Hosts[0].Key), nil }},
		{"correct the wrong clock", func(d *manifest.Draft) { d.Issued = d.Issued.Add(48 * time.Hour) }},
		{"does not fit amounts", func(d *manifest.Draft) { d.Authorities[0].Tolerance = 200 }},
		{"archiver 1 is unknown", func(d *manifest.Draft) { d.Archivers = []manifest.HostID{9} }},
	} {
		draft := chain.Latest().Next(time.Now(), "")
		c.change(draft)
		if _, err := Approve(chain, draft, operator.Public(), SigningWith(operator)); (err == nil) != (c.want == "") || (err != nil && !strings.Contains(err.Error(), c.want)) {
			t.Errorf("want %q, got %v", c.want, err)
		}
	}
}

func TestCapsArchiversAndNamesStayUntilTheyAreChanged(t *testing.T) {
	first := triangle(t)
	first.OperatorNames, first.Archivers = []string{"control"}, []string{"z", "x"}
	first.Caps = func(caps *manifest.Caps) { caps.MaxValidity, caps.Tolerance = time.Minute, 0 }
	chain := extend(t, extend(t, nil, first), triangle(t))
	m, want := chain.Latest(), manifest.Caps{MaxValidity: time.Minute, MaxSteps: manifest.DefaultCaps.MaxSteps}
	if a := m.Authorities[0]; a.Caps != want || a.Term != 1 || m.HostNames(m.Archivers) != `"x" "z"` || m.OperatorNames[0] != "control" {
		t.Fatal(strings.Join(m.Facts(), "\n"))
	}
	third := triangle(t)
	third.Inventory.Authorities[0].MaxSteps, third.Revoke = 11, []string{"z"}
	if m := extend(t, chain, third).Latest(); m.Authorities[0].MaxSteps != 11 || m.HostNames(m.Archivers) != `"x"` {
		t.Fatal(strings.Join(m.Facts(), "\n"))
	}
}
