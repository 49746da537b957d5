package credential_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNoFlippedBitInTheKeyFileBringsAReplacedCredentialBack(t *testing.T) {
	folder := config.Folder(t.TempDir())
	tooltest.Must(0, config.SaveKey(folder.KeyFile(), keys.NewSecret()))
	dead := tooltest.Must(credential.Open(folder)).Operator()
	key := tooltest.Must(os.ReadFile(folder.KeyFile()))
	tooltest.Must(0, credential.Replace(folder, credential.Operator))
	live := tooltest.Must(credential.Open(folder)).Operator()
	sound := tooltest.Must(os.ReadFile(folder.KeyFile()))
	for bit := range 8 * len(sound) {
		file := bytes.Clone(sound)
		file[bit/8] ^= 1 << (bit % 8)
		tooltest.Must(0, os.WriteFile(folder.KeyFile(), file, 0o600))
		if book, err := credential.Open(folder); err == nil && (book.Operator() == dead || (bit/8 < len(key) && book.Operator() != live)) {
			t.Fatalf("nothing is wrong with this file:\n%s", file)
		}
	}
}
