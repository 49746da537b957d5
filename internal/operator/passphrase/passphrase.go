// Package passphrase keeps an operator's key file encrypted, in the format of age.
package passphrase

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"filippo.io/age"
	"filippo.io/age/armor"

	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
)

// Save is config.SaveKey for a file that only the passphrase opens.
func Save(secret keys.Secret, path, passphrase string) error {
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return err
	}
	var file bytes.Buffer
	armoured := armor.NewWriter(&file)
	w, err := age.Encrypt(armoured, recipient)
	if err != nil {
		return err
	}
	_, err = w.Write(secret.Encode())
	if err := errors.Join(err, w.Close(), armoured.Close()); err != nil {
		return err
	}
	return disk.WriteNew(path, file.Bytes(), 0o600)
}

// Load reads a key file. It calls ask only if the file has a passphrase.
func Load(path string, ask func() (string, error)) (keys.Secret, error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return keys.Secret{}, err
	}
	if !bytes.Contains(file, []byte(armor.Header)) {
		return keys.LoadSecret(path)
	}
	passphrase, err := ask()
	if err == nil {
		file, err = decrypt(file, passphrase)
	}
	if err != nil {
		return keys.Secret{}, fmt.Errorf("%s: %w", path, err)
	}
	return keys.DecodeSecret(file)
}

func decrypt(file []byte, passphrase string) ([]byte, error) {
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	plain, err := age.Decrypt(armor.NewReader(bytes.NewReader(file)), identity)
	if wrong := new(age.NoIdentityMatchError); errors.As(err, &wrong) {
		return nil, errors.New("the passphrase is wrong")
	} else if err != nil {
		return nil, err
	}
	return io.ReadAll(plain)
}
