// Package release says which build a program is.
package release

import "runtime/debug"

// version is that of the changelog's first section. packaging/release sets it to the package's.
var version = "8"

// This release can keep to any stored format from the oldest to the newest. packaging/release publishes both. Whatever a release
// stores that the oldest lacks, it may store only once the manifest's Switch.Format has reached the format that has it.
const (
	OldestFormat = 5
	NewestFormat = 6
)

// Version returns the release's name, as a manifest has it.
func Version() string { return version }

// Name returns the version, and the commit if Go noted one.
func Name() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return version + " (commit " + setting.Value[:min(len(setting.Value), 12)] + ")"
			}
		}
	}
	return version
}
