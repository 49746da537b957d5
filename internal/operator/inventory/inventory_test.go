package inventory

import (
	"reflect"
	"strings"
	"testing"
	"time"
)

func TestAnInventoryAsASpreadsheetSavesItReadsTheSame(t *testing.T) {
	a, b := Agent{"a", "1"}, Agent{"b", "2"}
	want := &Inventory{
		Agents:      []Agent{a, b, {"idle", "2"}},
		Authorities: []*Authority{{Name: "north", Voters: []Agent{a, b}, Proposers: []Agent{a}, Period: time.Second, WinPermille: 600}},
	}
	for _, text := range []string{
		"agent,host,authority,role,period,win_share\na,1,north,both,1s,0.6\nb,2,north\nidle,2\n",
		"Agents of the north;;\n\nNotes; Host ;AGENT;Role;Authority;Win share;Period\nx;1;a;Voter;north;60 %;\n;;;\n;1;a;PROPOSER;north;0,6;1 s\n;2;b;;north\n;2;b;voter;north\n# spare\n;2;idle\n",
	} {
		if got, err := parse(text); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: %+v, %v", text, got, err)
		}
	}
}

func TestABadInventoryIsRefusedWithItsLineAndCause(t *testing.T) {
	const head = "agent,host,authority,role,period\na,1,north,both,2s\n"
	for rows, want := range map[string]string{
		"a,2,north":           `line 3: agent "a" is on host "2" here, and on "1" above`,
		"b,2,North":           `line 3: "North" looks like another spelling of "north"`,
		"z\ufffdrich,2,north": "is not valid UTF-8", // As sheet.Text reads a file in Windows-1252.
		"b,2,north,boss":      `line 3: role "boss"`,
		"b,2,north,voter,2":   `line 3: period "2" is not a time with a unit`,
		"b,2,north,voter,3s":  `line 3: period "3s" differs`,
		"b,2,south":           `"south" has 1 voters and 0 proposers`,
		"b":                   "line 3: a row needs an agent and its host",
	} {
		if _, err := parse(head + rows); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", rows, want, err)
		}
	}
}
