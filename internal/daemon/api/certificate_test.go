package api

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestACertificateThatFailedToLoadIsTriedAgain(t *testing.T) {
	file := filepath.Join(t.TempDir(), "both.pem")
	r := &renewable{certFile: file, keyFile: file}
	public, private, _ := ed25519.GenerateKey(nil)
	renewed := tooltest.Must(x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, public, private))
	whole := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: renewed})
	whole = append(whole, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: tooltest.Must(x509.MarshalPKCS8PrivateKey(private))})...)
	for _, content := range [][]byte{nil, whole} { // Like a change of owner, this mends the file and leaves its time.
		if err := errors.Join(os.WriteFile(file, content, 0o600), os.Chtimes(file, time.Time{}, time.Unix(1, 0))); err != nil {
			t.Fatal(err)
		}
		if served, _ := r.get(nil); (served != nil && bytes.Equal(served.Certificate[0], renewed)) != (content != nil) {
			t.Errorf("with a file of %d bytes, it serves %v", len(content), served)
		}
	}
}
