package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileFromAnotherEditorIsReadOrRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"\ufeff# Zürich\r\nBelow = 49.5\r\n":          "",
		"\xff\xfeb\x00e\x00l\x00o\x00w\x00=\x001\x00": "",
		"below = 1\n# 85 \xb0C\n":                     ":2: this is not UTF-8 text",
		"b\x00e\x00":                                  ":1: this is not UTF-8 text",
		"\nname = “main”\n":                           `name = \u201cmain\u201d`,
		"\u00a0below = 1":                             `\u00a0below = 1`,
		"below = 49,5":                                "A number is like 49.5",
		`below = "49.5"`:                              "cannot decode TOML string into float64\n    below = \"49.5\"",
		"below = [\n":                                 ":1: ",
		"\n\nunder = 1":                               ":3: unknown key under",
	} {
		path := filepath.Join(t.TempDir(), "file.toml")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		var into struct {
			Name  string  `toml:"name"`
			Below float64 `toml:"below"`
		}
		err := Read(path, &into)
		if (want == "") != (err == nil) || (err == nil && into.Below == 0) || (err != nil && !strings.Contains(err.Error(), want)) {
			t.Errorf("%q gave %v and %v, want %q", text, into, err, want)
		}
	}
}
