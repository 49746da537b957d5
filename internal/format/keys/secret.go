package keys

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
)

const (
	secretLabel = "QMESH SECRET KEY V1"
	// checkHeader shows damage, since any bytes are a valid seed. Files of earlier releases lack it.
	checkHeader = "Check"
	hostHeader  = "Host"
)

// Secret is the content of a host's or an operator's key file.
type Secret struct {
	Signing Seed
	// Credentials is apart from Signing so that agents keep their credentials when the host's key is rotated.
	Credentials Seed
	// Host is the name that the key was enrolled under, if the file says. It proves nothing, and only tells a host whom to dial.
	Host string
}

// NewSecret draws a fresh secret.
func NewSecret() (s Secret) {
	_, _ = rand.Read(s.Signing[:]) // It never fails.
	_, _ = rand.Read(s.Credentials[:])
	return s
}

// Credential returns the bearer token of the named agent on this host.
func (s Secret) Credential(agent string) string { return s.token("agent " + agent) }

// OperatorCredential returns the bearer token of this host's operator API.
func (s Secret) OperatorCredential() string { return s.token("operator") }

func (s Secret) token(label string) string {
	derived := s.Credentials.Derive(label)
	return base64.RawURLEncoding.EncodeToString(derived[:24])
}

// Encode returns the content of a key file.
func (s Secret) Encode() []byte {
	seeds := slices.Concat(s.Signing[:], s.Credentials[:])
	headers := map[string]string{checkHeader: checkOf(seeds)}
	if s.Host != "" {
		headers[hostHeader] = url.QueryEscape(s.Host)
	}
	return pem.EncodeToMemory(&pem.Block{Type: secretLabel, Headers: headers, Bytes: seeds})
}

func checkOf(seeds []byte) string { return fmt.Sprintf("%.4x", sha256.Sum256(seeds)) }

// DecodeSecret reads what Encode wrote.
func DecodeSecret(data []byte) (Secret, error) {
	block, _ := pem.Decode(data)
	if block == nil || block.Type != secretLabel || len(block.Bytes) != 2*len(Seed{}) {
		return Secret{}, fmt.Errorf("not a key file: want a PEM block %q of 64 bytes", secretLabel)
	}
	if check, has := block.Headers[checkHeader]; has && check != checkOf(block.Bytes) {
		return Secret{}, errors.New("the key is damaged: restore the file from its backup")
	}
	host, _ := url.QueryUnescape(block.Headers[hostHeader]) // A damaged name is none.
	return Secret{Signing: Seed(block.Bytes[:32]), Credentials: Seed(block.Bytes[32:]), Host: host}, nil
}

// LoadSecret reads a key file.
func LoadSecret(path string) (Secret, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return Secret{}, err
	}
	secret, err := DecodeSecret(data)
	if err != nil {
		return Secret{}, fmt.Errorf("%s: %w", path, err)
	}
	return secret, nil
}
