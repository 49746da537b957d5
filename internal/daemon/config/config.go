// Package config knows a host's folder: its settings, its key and its manifests.
package config

import (
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
)

// Example is a config file that explains every setting and changes none.
//
//go:embed config.toml
var Example []byte

// Config is what one host's operator may choose alone. config.toml explains each field.
type Config struct {
	Listen       string     `toml:"listen"`
	API          string     `toml:"api"`
	Console      string     `toml:"console"`
	TLSCert      string     `toml:"tls_cert"`
	TLSKey       string     `toml:"tls_key"`
	LogBudgetMiB int64      `toml:"log_budget_mib"`
	ReserveMiB   int64      `toml:"reserve_mib"`
	ArchiveKeepS uint32     `toml:"archive_keep_s"`
	LogLevel     slog.Level `toml:"log_level"`
}

// Folder is the path of a host's folder.
type Folder string

// Path returns the place of a file that is named relative to the folder, or absolutely.
func (f Folder) Path(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(string(f), name)
}

// ConfigFile is where the settings are. A host without one has the defaults.
func (f Folder) ConfigFile() string { return f.Path("config.toml") }

// KeyFile holds the host's private keys.
func (f Folder) KeyFile() string { return f.Path("host.key") }

// NextKeyFile holds a key that waits for the manifest that names it.
func (f Folder) NextKeyFile() string { return f.Path("next.key") }

// ReleaseFile notes how far the host has come with a switch of releases.
func (f Folder) ReleaseFile() string { return f.Path("release.json") }

// Data is the folder of all that the host can get back from its peers.
func (f Folder) Data() string { return f.Path("data") }

// ManifestFile is where the manifest with the given number is kept.
func (f Folder) ManifestFile(number uint64) string {
	return f.Path(fmt.Sprintf("manifests/%06d.manifest", number))
}

// Config reads the folder's settings.
func (f Folder) Config() (Config, error) {
	c := Config{API: "unix:api.sock", LogBudgetMiB: 2048, ReserveMiB: 16, ArchiveKeepS: 24 * 60 * 60}
	if err := settings.Read(f.ConfigFile(), &c); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return c, err
	}
	if c.LogBudgetMiB < 1 || c.ArchiveKeepS < 1 || c.ReserveMiB < 0 {
		return c, fmt.Errorf("%s: log_budget_mib and archive_keep_s must be 1 or more, and reserve_mib 0 or more", f.ConfigFile())
	}
	return c, nil
}
