// Package release says which build a program is.
package release

import "runtime/debug"

// version is that of the changelog's first section. packaging/release sets it to the package's.
var version = "5"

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
