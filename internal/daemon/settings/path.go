package settings

import "path/filepath"

// Beside returns the place of a file that a settings file names. A relative name starts at that file's folder.
func Beside(file, name string) string {
	if name == "" || filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(filepath.Dir(file), name)
}
