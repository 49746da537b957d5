package inventory

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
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
		"a,2,north":                              `line 3: agent "a" is on host "2" here, and on "1" above`,
		"b,2,North":                              `line 3: "North" looks like another spelling of "north"`,
		"z\ufffdrich,2,north":                    "is not valid UTF-8", // As sheet.Text reads a file in Windows-1252.
		"b,2,north,boss":                         `line 3: role "boss"`,
		"b,2,north,voter,2":                      `line 3: period "2" is not a time with a unit`,
		"b,2,north,voter,3s":                     `line 3: period "3s" differs`,
		"b,2,north,voter,\"\nc,3,north,voter,\"": "line 3: a lone quotation mark",
		"b,2,north,\" too\nc,3,\"":               "line 3: a lone quotation mark",
		"b,2,south":                              `"south" has 1 voters and 0 proposers`,
		"b":                                      "line 3: a row needs an agent and its host",
	} {
		if _, err := parse(head + rows); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: want %q, got %v", rows, want, err)
		}
	}
}

func TestASettingIsReadUnderTheHeadingsAndUnitsThatPeopleUse(t *testing.T) {
	a := Agent{"a", "1"}
	want := &Authority{
		Name: "north", Voters: []Agent{a}, Proposers: []Agent{a},
		Period: 5 * time.Second, Deadline: 1500 * time.Millisecond, WinPermille: 750, MaxValidity: 10 * time.Minute, MaxSteps: 21, HasTolerance: true,
	}
	for headings, cells := range map[string]string{
		"Period (s),Deadline (ms),Win share (%),Max validity (min),Max. steps,Tolerance (steps)": "5,1500,75,10,21,0",
		"period_s,deadline_ms,winning_share,validity,steps,tolerance":                            "5,1500,0.75,10m,21,0",
		"Period in seconds,Deadline [s],win share %,max-validity,max_steps,TOLERANCE":            `5.0,"1,5",75%,600 seconds,21.0,0`,
	} {
		got, err := parse("agent,host,authority,role," + headings + "\na,1,north,both," + cells)
		if err != nil || !reflect.DeepEqual(got.Authorities[0], want) || got.Notes != nil {
			t.Errorf("%s: %+v, %v", headings, got, err)
		}
	}
}

func TestNoColumnIsPassedOverInSilence(t *testing.T) {
	for columns, want := range map[[3]string]string{
		{"Takt", "5", ""}:                      `"Takt", looks like a setting`,
		{"majority", "75%", "75%"}:             `"majority", looks like a setting`,
		{"period,Period (s)", "2s,5", ","}:     `"period" and "Period (s)" mean the same`,
		{"deadline (ms)", `"1,500"`, ""}:       "decimal comma or a thousands separator",
		{"period (slots)", "5", ""}:            `period (slots) "5" is not a time`,
		{"win_share", "0,75", ""}:              "6 cells under 5 headings",
		{"tolerance (MW)", "5", ""}:            "is not a whole number of steps",
		{"Feeder,Owner,Note", "7,Ann,1", "8,"}: `were not read: "Feeder", "Owner"`,
	} {
		got, err := parse("agent,host,authority,role," + columns[0] + "\na,1,north,both," + columns[1] + "\nb,2,north,voter," + columns[2])
		said := fmt.Sprint(err)
		if err == nil {
			said = strings.Join(got.Notes, "")
		}
		if !strings.Contains(said, want) {
			t.Errorf("%q: want %q, got %q", columns, want, said)
		}
	}
}

func TestAHostThatIsSpeltOtherwiseInTheTopologyIsNamed(t *testing.T) {
	inv := &Inventory{Agents: []Agent{{Name: "shed-1", Host: "zürich"}}}
	err := inv.Lay(&manifest.Body{}, &topology.Topology{Names: []string{"mill", "Zürich"}})
	if err == nil || !strings.Contains(err.Error(), `"z\u00fcrich" looks like another spelling of "Z\u00fcrich"`) {
		t.Errorf("got %v", err)
	}
}

func TestAccentsMayBeSavedInEitherUnicodeFormAndRenameNothing(t *testing.T) {
	lay := func(body *manifest.Body, links, agents string) {
		t.Helper()
		mesh, err := topology.Parse("mesh.csv", strings.NewReader("a,b\n"+links))
		if err != nil {
			t.Fatal(err)
		}
		inv, err := parse("agent,host,authority,role,archiver\n" + agents)
		if err == nil {
			err = inv.Lay(body, mesh)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	const links, agents = "Zürich,mill\nridge,Zürich", "é,Zürich,Süd,both,yes\nb,mill,Süd,voter"
	apart := strings.NewReplacer("ü", "u\u0308", "é", "e\u0301").Replace
	var want, mixed, again manifest.Body
	lay(&want, links, agents)
	lay(&mixed, "Zürich,mill\nridge,"+apart("Zürich"), "é,"+apart("Zürich")+",Süd,both,yes\nb,mill,"+apart("Süd")+",voter")
	lay(&again, links, agents)
	lay(&again, apart(links), apart(agents))
	if !reflect.DeepEqual(mixed, want) || !reflect.DeepEqual(again, want) {
		t.Errorf("want %+v,\ngot %+v from mixed forms,\nand %+v from files that were saved again", want, mixed, again)
	}
}

func TestWhatMayBeMeantOtherwiseIsRemarkedOnOrLeftAsBefore(t *testing.T) {
	const file = "agent,host,authority,role,period,archiver\na,x,north,both,,\n"
	for rows, note := range map[string]string{"": "", "#b,y,north,voter,,\n": `"#b" is read as a name`, "meter,x,,,5s,\n": `period "5s" has no effect`} {
		inv, err := parse(file + rows)
		if err != nil {
			t.Fatal(err)
		}
		if notes := strings.Join(inv.Notes, "; "); !strings.Contains(notes, note) || (notes == "") != (note == "") || inv.Archivers != nil {
			t.Errorf("with %q the notes are %q, and the archivers %#v", rows, notes, inv.Archivers)
		}
	}
	if inv, err := parse(file + "b,y,north,voter,,no\n"); err != nil || inv.Archivers == nil {
		t.Errorf(`a column that says "no" leaves the archivers as they were: %v`, err)
	}
}

func TestMergedCellsOfAnAuthorityAreRemarkedOn(t *testing.T) {
	const file = "agent,host,authority,role\na,x,north,both\n"
	for rows, merged := range map[string]bool{"b,y,,\nc,z,,\n": true, "b,y,north,\nc,z,,\n": false} {
		inv, err := parse(file + rows)
		if err != nil || strings.Contains(strings.Join(inv.Notes, ""), `merged with "north"`) != merged {
			t.Errorf("with %q it reads %+v, %v", rows, inv, err)
		}
	}
}
