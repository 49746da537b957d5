package archive

import "testing"

func TestCellsStayTextInSpreadsheetsAndTerminals(t *testing.T) {
	for text, want := range map[string]string{
		"feeder 7, east":  "feeder 7, east",
		"Zürich-Nord":     "Zürich-Nord",
		"=1+1":            "'=1+1",
		"-5":              "'-5",
		"  @SUM(A1)":      "  '@SUM(A1)",
		"\t=1":            `\t'=1`,
		"a;=cmd|x":        "a;'=cmd|x",
		`a;"+1`:           `a;"'+1`,
		"a\n=1":           `a\n=1`,
		"\x1b[2J\u202eok": `\x1b[2J\u202eok`,
	} {
		if got := Text(text); got != want {
			t.Errorf("%q became %q, want %q", text, got, want)
		}
	}
}
