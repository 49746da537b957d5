// Package credential derives the bearer tokens of a host's API from the seed in its key file, and replaces them.
package credential

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
)

const (
	tokenBytes = 24
	// replacement is the form of a line after the key in the key file. They share a file so that neither can be lost alone.
	replacement = "replaced %q %s\n"
)

// Holder names whom a credential is for.
type Holder string

// The holders that are not agents. Replacing Everyone replaces each credential of the host.
const (
	Operator Holder = "operator"
	Viewer   Holder = "viewer"
	Everyone Holder = "everyone"
)

// Agent returns the holder that an agent is.
func Agent(name string) Holder { return Holder("agent " + name) }

// Book derives one host's credentials. Each is a function of the seed, and of a random salt for each replacement.
// The salts alone give nothing away.
type Book struct {
	secret keys.Secret
	salts  map[Holder]string
	// changes are all replacements, the oldest first.
	changes []change
	// Stamp is the key file's, from just before Load read it.
	Stamp []byte
}

type change struct {
	holder Holder
	salt   string
}

func (c change) String() string { return fmt.Sprintf(replacement, c.holder, c.salt) }

// Load returns the book of a host's folder.
func Load(folder config.Folder, secret keys.Secret) (*Book, error) {
	stamp, err := folder.KeyStamp()
	if err != nil {
		return nil, err
	}
	notes, err := folder.KeyNotes()
	if err != nil {
		return nil, err
	}
	b := &Book{secret: secret, salts: map[Holder]string{}, Stamp: stamp}
	if !b.read(notes) {
		return nil, fmt.Errorf("a line after the key in %s is damaged: restore the file, or delete the line and run `qmesh credential --all --replace`", folder.KeyFile())
	}
	return b, nil
}

// read adds the replacements that some lines record, and reports whether all are sound.
func (b *Book) read(notes string) bool {
	for line := range strings.Lines(notes) {
		if strings.TrimSpace(line) == "" {
			continue
		}
		var c change
		_, err := fmt.Sscanf(line, replacement, &c.holder, &c.salt)
		random, _, checked := strings.Cut(c.salt, ".") // Those of earlier releases have no check.
		if err != nil || (checked && c.salt != checkedSalt(c.holder, random)) {
			return false
		}
		b.add(c)
	}
	return true
}

func (b *Book) add(c change) {
	b.changes = append(slices.DeleteFunc(b.changes, func(earlier change) bool { return earlier == c }), c)
	b.salts[c.holder] = c.salt
}

// Notes returns the replacements, for With.
func (b *Book) Notes() (notes string) {
	for _, c := range b.changes {
		notes += c.String()
	}
	return notes
}

// With returns the book as it is if the replacements in notes were made first. Those that the book has too keep their place in notes.
func (b *Book) With(notes string) *Book {
	all := &Book{secret: b.secret, salts: map[Holder]string{}}
	all.read(notes)
	for _, c := range b.changes {
		if !slices.Contains(all.changes, c) {
			all.add(c)
		}
	}
	return all
}

// Lacking returns the lines that would make the key file of another book give this one's credentials.
func (b *Book) Lacking(in *Book) (notes string) {
	for _, c := range b.changes {
		if c.salt == b.salts[c.holder] && c.salt != in.salts[c.holder] {
			notes += c.String()
		}
	}
	return notes
}

// Seed names the seed that the credentials come from, and gives nothing away.
func (b *Book) Seed() keys.Hash { return keys.Hash(b.secret.Credentials.Derive("name")) }

// Open is Load with the secret in the folder's key file.
func Open(folder config.Folder) (*Book, error) {
	secret, err := keys.LoadSecret(folder.KeyFile())
	if err != nil {
		return nil, err
	}
	return Load(folder, secret)
}

// Replace ends a holder's credential for good. AwaitHost says when a running host has done so.
func Replace(folder config.Folder, holder Holder) error {
	return folder.AddKeyNote(change{holder, checkedSalt(holder, rand.Text())}.String())
}

// checkedSalt shows damage to a line, which could otherwise bring a replaced credential back.
func checkedSalt(holder Holder, random string) string {
	return random + "." + Fingerprint(string(holder)+random)
}

// Equal reports whether two books of one host give the same credentials.
func (b *Book) Equal(other *Book) bool { return maps.Equal(b.salts, other.salts) }

// Renews reports whether all credentials of an earlier book have been replaced at once.
func (b *Book) Renews(earlier *Book) bool { return b.salts[Everyone] != earlier.salts[Everyone] }

// Fingerprint names a credential in a log: the first 8 hex digits of its SHA-256.
func Fingerprint(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:4])
}

// Operator returns the credential that may change the host.
func (b *Book) Operator() string {
	return b.derive(b.secret.OperatorCredential(), Operator, b.salts[Operator])
}

// Viewer returns the credential that can only watch. The operator's holder can work out the first one, so it ends with that.
func (b *Book) Viewer() string {
	return b.derive(FirstViewer(b.secret), Viewer, b.salts[Viewer]+b.salts[Operator])
}

// FirstViewer returns the viewer's credential on a host where none has been replaced.
func FirstViewer(secret keys.Secret) string {
	derived := keys.Sum([]byte("qmesh viewer " + secret.OperatorCredential()))
	return base64.RawURLEncoding.EncodeToString(derived[:tokenBytes])
}

// Agent returns an agent's credential. An agent that comes back, after it was retired or on another host, has a new one.
func (b *Book) Agent(chain *manifest.Chain, id manifest.AgentID) string {
	name := chain.Latest().Agents[id].Name
	changes := b.salts[Agent(name)]
	if since := chain.AgentSince(id); since > 0 {
		changes += fmt.Sprint(" since ", since)
	}
	return b.derive(b.secret.Credential(name), Agent(name), changes)
}

func (b *Book) derive(first string, holder Holder, changes string) string {
	if changes == "" && b.salts[Everyone] == "" {
		return first
	}
	derived := b.secret.Credentials.Derive(fmt.Sprintf("replaced %q %q %q", holder, changes, b.salts[Everyone]))
	return base64.RawURLEncoding.EncodeToString(derived[:tokenBytes])
}
