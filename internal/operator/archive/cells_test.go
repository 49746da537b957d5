package archive

import (
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/verify"
)

func TestASpreadsheetKeepsTextAsText(t *testing.T) {
	for _, text := range []string{"007", "3/4", "12:30", "1e5", "1.50", "2027-03-01", "2027-03-01T10:00:00", "March 3", "5 pm", "50%", "$5", "(5)", "-5", "TRUE", "#N/A", "1234567890123456789"} {
		if got := Text(text); got != "'"+text {
			t.Errorf("%q is written as %q", text, got)
		}
	}
	for _, text := range []string{"", "0", "30", "49.5", "Süd", "shed 7", "a1", "e5", "may", "market 3", "0: 0 | 30: 4"} {
		if got := Text(text); got != text {
			t.Errorf("%q is written as %q", text, got)
		}
	}
	for want, votes := range map[string][]int{"0: 0 | 30: 4": {0, 4, 0}, "0: 4 | 30: 0": {4, 0, 0}, "30: 1 | 60: 3": {0, 1, 3}} {
		if got := Text(votesText(&verify.Outcome{Ordered: true, Options: []string{"0", "30", "60"}, Votes: votes})); got != want {
			t.Errorf("the votes %v are written as %q, want %q", votes, got, want)
		}
	}
	var file strings.Builder
	if err := NewTable(&file, columns...).Flush(); err != nil || !strings.HasPrefix(file.String(), "\xef\xbb\xbf") {
		t.Errorf("nothing says that the file is UTF-8: %q, %v", &file, err)
	}
}

func TestNoSeparatorOfASpreadsheetSplitsACell(t *testing.T) {
	var file strings.Builder
	err := writeRow(&file, []string{"Süd", "feeder 7; north", `a "b", c`, " d", ""})
	if want := `Süd,"feeder 7; north","a ""b"", c"," d",` + "\n"; err != nil || file.String() != want {
		t.Errorf("got %q and %v, want %q", &file, err, want)
	}
}
