package credential_test

import (
	"bytes"
	"context"
	"os"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestNoFlippedBitInTheKeyFileBringsAReplacedCredentialBack(t *testing.T) {
	tooltest.Slow(t)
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

func TestReplacementsKeepAKeyFileThatHasLostItsLastNewline(t *testing.T) {
	folder := config.Folder(t.TempDir())
	tooltest.Must(0, config.SaveKey(folder.KeyFile(), keys.NewSecret()))
	for range 2 {
		trimmed := bytes.TrimSpace(tooltest.Must(os.ReadFile(folder.KeyFile())))
		tooltest.Must(0, os.WriteFile(folder.KeyFile(), trimmed, 0o600))
		dead := tooltest.Must(credential.Open(folder)).Operator()
		tooltest.Must(0, credential.Replace(folder, credential.Operator))
		if book, err := credential.Open(folder); err != nil || book.Operator() == dead {
			t.Fatalf("the credential stays, or the file is spoilt: %v", err)
		}
	}
}

func TestReplacementIsNotConfirmedWhileAHostGoesByAnotherBook(t *testing.T) {
	folder := config.Folder(t.TempDir())
	tooltest.Must(0, config.SaveKey(folder.KeyFile(), keys.NewSecret()))
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	want := func(step string, confirmed bool) {
		t.Helper()
		if err := credential.AwaitHost(impatient, folder); (err == nil) != confirmed {
			t.Errorf("%s: %v", step, err)
		}
	}
	want("with no host", true)
	use := tooltest.Must(credential.BeginUse(folder))
	want("while the host starts", false)
	for range 8 {
		tooltest.Must(0, use.Show(tooltest.Must(credential.Open(folder))))
		want("once it has read the file", true)
		tooltest.Must(0, credential.Replace(folder, credential.Viewer))
		want("after a replacement", false)
	}
	tooltest.Must(0, use.End())
	want("after the host has stopped", true)
}
