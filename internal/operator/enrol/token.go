package enrol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// ReadPublicKey reads the public half of a key that a token or an agent keeps: in DER or PEM, or as OpenSSH writes it.
func ReadPublicKey(path string) (keys.Public, error) {
	if raw, err := os.ReadFile(path); err == nil {
		key, _ := x509.ParsePKIXPublicKey(raw) // Anything else is read as text.
		if public, ok := key.(ed25519.PublicKey); ok {
			return keys.Public(public), nil
		}
	}
	text, err := settings.ReadText(path)
	if err != nil {
		return keys.Public{}, err
	}
	var key any
	if block, _ := pem.Decode(bytes.TrimSpace(text)); block != nil {
		key, _ = x509.ParsePKIXPublicKey(block.Bytes) // Anything else is refused below.
	} else if line, _, _, _, err := ssh.ParseAuthorizedKey(text); err == nil && line.Type() == ssh.KeyAlgoED25519 {
		key = line.(ssh.CryptoPublicKey).CryptoPublicKey()
	}
	public, ok := key.(ed25519.PublicKey)
	if !ok {
		return keys.Public{}, fmt.Errorf(`%s holds no public Ed25519 key, which begins with "ssh-ed25519" or "-----BEGIN PUBLIC KEY"`, path)
	}
	return keys.Public(public), nil
}

// AskAgent has an ssh-agent sign a manifest's hash.
func AskAgent(conn io.ReadWriter, key keys.Public, hash keys.Hash) ([]byte, error) {
	public, err := ssh.NewPublicKey(ed25519.PublicKey(key[:]))
	if err != nil {
		return nil, err
	}
	signature, err := agent.NewClient(conn).Sign(public, hash[:])
	if err != nil {
		return nil, errors.Join(errors.New("ssh-agent has not signed: see whether `ssh-add -L` lists the key"), err)
	}
	return signature.Blob, nil
}
