package enrol

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/proof"
	"github.com/quarantine-mesh/qmesh/internal/format/proof/prooftest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/sim"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func wantRefusal(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("want %q, got %v", cause, err)
	}
}

func TestRevocationEndsTheNextKeyToo(t *testing.T) {
	wanted := triangle(t)
	chain := extend(t, nil, wanted)
	wanted.Enrolments["z"], wanted.Revoke = entry("z", 4), []string{"z"}
	chain = extend(t, chain, wanted)
	if chain.Latest().Active(2) {
		t.Fatal("the revocation only rotated the key")
	}
	wanted.Revoke, wanted.Readmit = nil, []string{"z"}
	for seed := range byte(2) {
		wanted.Enrolments["z"] = entry("z", 3+seed)
		_, err := Draft(chain, wanted, time.Now())
		wantRefusal(t, err, "only with a new key")
	}
	wanted.Enrolments["z"] = entry("z", 5)
	if !extend(t, chain, wanted).Latest().Active(2) {
		t.Error("a new key is not readmitted")
	}
}

func TestRevokedHostComesBackOnlyByNameAndTheDraftSaysSo(t *testing.T) {
	wanted := triangle(t)
	chain := extend(t, nil, wanted)
	wanted.Revoke = []string{"z"}
	chain, wanted.Revoke = extend(t, chain, wanted), nil
	for seed := range byte(2) {
		var remarks string
		wanted.Enrolments["z"], wanted.Remark = entry("z", 3+seed), func(words string) { remarks += words }
		if back := extend(t, chain, wanted).Latest().Active(2); back || !strings.Contains(remarks, `"z" stays out`) {
			t.Errorf("with key %d it is back: %v, and the remarks are %q", seed, back, remarks)
		}
	}
	draft := chain.Latest().Next(time.Now(), "")
	draft.Hosts[2] = entry("z", 4)
	draft.SetRotations(chain.Latest())
	_, err := Approve(chain, draft, operator.Public(), SigningWith(operator))
	wantRefusal(t, err, "only with --readmit")
}

func TestHostsCannotTakeEachOthersKeys(t *testing.T) {
	wanted := triangle(t)
	chain := extend(t, nil, wanted)
	wanted.Enrolments["y"], wanted.Enrolments["z"] = entry("y", 3), entry("z", 2)
	_, err := Draft(chain, wanted, time.Now())
	wantRefusal(t, err, `host "y" has the key of host "z"`)
}

func TestRetypedNameRetiresNothing(t *testing.T) {
	wanted := triangle(t)
	chain := extend(t, nil, wanted)
	wanted.Inventory.Authorities[0].Name = "Main"
	_, err := Draft(chain, wanted, time.Now())
	wantRefusal(t, err, "another spelling")
}

func TestConvictedKeyIsNotRotatedWhateverTheOfficesClock(t *testing.T) {
	wanted, dir := triangle(t), t.TempDir()
	chain := extend(t, nil, wanted)
	guilt := proof.Encode(prooftest.Guilt(&sim.Host{ID: 2, Chain: chain, Signer: keys.Standard.NewSigner(keys.Seed{3})}))
	for name, text := range map[string]string{"a-junk": "{", "z.json": fmt.Sprintf("\ufeff{\"proofs\": [%q]}\r\n", base64.StdEncoding.EncodeToString(guilt))} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var remarks string
	check := func() error {
		draft := tooltest.Must(Draft(chain, wanted, time.Now().Add(-time.Hour)))
		return CheckProofs(chain, &draft.Body, dir, func(words string) { remarks += words })
	}
	wanted.rotate("y", 2, 4)
	if err := check(); err != nil || !strings.Contains(remarks, "a-junk is passed over") {
		t.Errorf("rotating another host: %v, and the remarks are %q", err, remarks)
	}
	wanted.rotate("z", 3, 5)
	wantRefusal(t, check(), "--readmit z")
	wanted.Enrolments["z"], wanted.Vouchers["z"] = entry("z", 6), keys.Signature{}
	for _, settled := range [][2][]string{{{"z"}, nil}, {nil, {"z"}}} {
		wanted.Readmit, wanted.Revoke = settled[0], settled[1]
		if err := check(); err != nil {
			t.Errorf("readmitting %v and revoking %v: %v", wanted.Readmit, wanted.Revoke, err)
		}
	}
}

func TestReadmissionTakesNoKeyFromTheStolenDisk(t *testing.T) {
	wanted := triangle(t)
	chain := extend(t, nil, wanted)
	wanted.rotate("z", 3, 5)
	rotated := extend(t, chain, wanted)
	wanted.Readmit = []string{"z"}
	_, err := Draft(rotated, wanted, time.Now())
	wantRefusal(t, err, "in a new, empty folder")
	for _, wanted.Revoke = range [][]string{nil, {"z"}} {
		_, err := Draft(chain, wanted, time.Now())
		wantRefusal(t, err, "in a new, empty folder")
	}
}

func TestTokensPublicKeyIsReadInDER(t *testing.T) {
	want, path := operator.Public(), filepath.Join(t.TempDir(), "key.der")
	tooltest.Must(0, os.WriteFile(path, tooltest.Must(x509.MarshalPKIXPublicKey(ed25519.PublicKey(want[:]))), 0o600))
	if got, err := ReadPublicKey(path); got != want {
		t.Error(got, err)
	}
}

func TestSignerIsNamedAsTheLastManifestNamesIt(t *testing.T) {
	wanted := triangle(t)
	wanted.OperatorNames = []string{"day"}
	first := extend(t, nil, wanted)
	wanted.OperatorNames = []string{"night"}
	if got := extend(t, first, wanted).Latest().SignedBy(first.Latest()); fmt.Sprint(got) != "[day]" {
		t.Error(got)
	}
}
