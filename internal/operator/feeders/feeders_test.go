package feeders_test

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/operator/feeders"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func network() *manifest.Body {
	return &manifest.Body{
		Hosts:       []manifest.Host{{Name: "mill"}, {Name: "ferry"}, {Name: "centre"}},
		Agents:      []manifest.Agent{{Name: "mill"}, {Name: "shed-2", Host: 1}, {Name: "dispatcher", Host: 2}, {Name: "relief", Host: 2}},
		Authorities: []manifest.Authority{{Name: "south"}, {Name: "north", Voters: []manifest.AgentID{0, 1}, Proposers: []manifest.AgentID{2, 3}}},
	}
}

// lay reads the example sheets, with pairs of texts replaced.
func lay(t *testing.T, body *manifest.Body, edits ...string) ([]string, error) {
	edited := func(name string) string {
		path, text := filepath.Join(t.TempDir(), name), tooltest.Must(os.ReadFile(tooltest.InRepository(t, "examples/dispatch/"+name)))
		return tooltest.Must(path, os.WriteFile(path, []byte(strings.NewReplacer(edits...).Replace(string(text))), 0o600))
	}
	return feeders.Sheets{Feeders: edited("feeders.csv"), Dispatchers: edited("dispatchers.csv")}.Lay(body)
}

func TestExampleSheetsGiveTheirTable(t *testing.T) {
	body := network()
	if notes := tooltest.Must(lay(t, body)); len(notes) > 0 {
		t.Error(notes)
	}
	var uses []string
	for _, f := range body.Feeders {
		uses = append(uses, f.Use())
	}
	ferry := body.Feeders[4]
	got := []any{uses[1:4], ferry.UsualKW, ferry.Gateways, ferry.Authority, ferry.LongestOff, body.Feeders[0].Point("address"), body.Feeders[0].Point("lockout"), body.Grants[1]}
	want := []any{
		[]string{"shed by order or on under-frequency", "kept for under-frequency", "exempt"}, uint64(7250), []manifest.AgentID{1}, manifest.AuthorityID(1), 45 * time.Minute, "192.0.2.7:20000", "binary 8",
		manifest.Grant{Authority: 1, Agent: 3, Groups: []string{"A", "B"}, Rotation: 10 * time.Minute, LimitKW: 12_500, AloneKW: 12_500},
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}

	saved := network()
	tooltest.Must(lay(t, saved, "Feeder,", "\ufeffShed plan 2027\r\n\r\nFEEDER;", "Usual MW", "Load (MW)", "7.25", "7,25", "0.001", "0,001", "1.8,,,yes", "1800 kW;;;X",
		"6.5", "6,5", "4.2", "4,2", ",8,", ";8.0;", "dnp3", "DNP3", `"A, B"`, "A,B", ",", ";", "\n", "\r\n"))
	if !reflect.DeepEqual(saved, body) {
		t.Errorf("a spreadsheet's file gives %+v", saved.Feeders)
	}
}

func TestSheetAsASpreadsheetShowsItGivesTheSameTable(t *testing.T) {
	plain := network()
	tooltest.Must(lay(t, plain))
	for name, edits := range map[string][]string{
		"wrapped headings": {"Feeder,", "\"Feeder\nname\",", "Usual MW", "\"Usual load\n(MW)\""},
		"times":            {",1h,", ",1:00:00,", "45m", "00:45:00", "10m", "0:10:00"},
		"hours":            {",1h,", ",1 hr,"},
		"totals":           {"\nFerry 1,", "\n,mill Total,17.5\nFerry 1,", "0.001\n", "0.001\nGrand total,,24.75\n"},
		"pasted names":     {"Mill 1", "Mill\u00a01"},
		"dashes":           {"1.8,,,yes,,,,,,,,,,,,", "1.8,-,–,yes,,-,-,N/A,N/A,N/A,n/a,n/a,—,—,-,-"},
		"protocols":        {"dnp3", "DNP 3.0", "modbus", "Modbus/TCP"},
	} {
		body := network()
		if _, err := lay(t, body, edits...); err != nil || !reflect.DeepEqual(body, plain) {
			t.Errorf("%s: %v, %+v", name, err, body.Feeders)
		}
	}
}

func TestSubstationInCapitalsFindsItsAgentOrItsHost(t *testing.T) {
	body := network()
	tooltest.Must(lay(t, body, ",mill,", ",Mill,", ",ferry,", ",FERRY,"))
	if mill, ferry := body.Feeders[0].Gateways, body.Feeders[4].Gateways; !reflect.DeepEqual([][]manifest.AgentID{mill, ferry}, [][]manifest.AgentID{{0}, {1}}) {
		t.Errorf("their gateways are %v and %v", mill, ferry)
	}
}

func TestMistakesInASheetAreNamed(t *testing.T) {
	for want, edits := range map[string][]string{
		`no column is headed "exempt"`:                    {"Exempt", "Essential"},
		`line 5: Exempt "hospital" is not "yes"`:          {"1.8,,,yes", "1.8,,,hospital"},
		`line 3: feeder "Mill 1" is listed twice`:         {"Mill 2", "Mill 1"},
		`line 6: Exempt "hospital"`:                       {"1.8,,,yes", "1.8,,,hospital", "Usual MW", "\"Usual\nMW\""},
		`"UFLS relay" would not be read`:                  {"Under-frequency", "UFLS relay"},
		`"Approved by" would not be read`:                 {"Shortest rotation", "Approved by"},
		"another spelling":                                {"Mill 2", "MILL 1"},
		`"trip 0" of device "rtu" is a point of feeder`:   {"10,1,1,1", "10,trip 0 for 2s,1,1"},
		`has the outstation "11" here, and "10"`:          {"10,1,1,1", "11,1,1,1"},
		`line 2: "lockout" is empty`:                      {",8,", ",,"},
		"the columns look swapped":                        {"10,1,1,1", "10,close 1,trip 1,1"},
		`line 5: Exempt "N/A" is not`:                     {"1.8,,,yes", "1.8,,,N/A"},
		`line 3: "lockout" is empty`:                      {",9,", ",N/A,"},
		`"trip 0" of device "rtu-2" is a point of feeder`: {"Meter scale", "Meter scale,Device", "1.8,,,yes,,,,,,,,,,,,", "1.8,,,yes,,,,dnp3,192.0.2.7,10,0,5,5,,,,rtu-2"},
		"needs its usual load":                            {"6.5", ""},
		`Usual MW "-6.5" is not a number`:                 {"6.5", "-6.5"},
		"thousands separator":                             {"6.5", `"6,500"`},
		"needs the unit MW or kW":                         {"Usual MW", "Load"},
		`Trip "20" is not a kind and a number`:            {"coil 0", "20"},
		"also marked for under-frequency":                 {"5,,,no,yes", "5,,,yes,yes"},
		"has a stage, and is not marked":                  {"both", "no"},
		`no agent is called "centre"`:                     {"ferry", "centre"},
		`dispatchers.csv: line 3: there is no agent "x"`:  {"relief", "x"},
		`there is no feeder in the group "C"`:             {"A, B", "A, C"},
		"has two rows for one authority":                  {"relief", "dispatcher"},
	} {
		if _, err := lay(t, network(), edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestFeedersKeepTheirPositionsAndAGrantEndsWithItsProposer(t *testing.T) {
	body := network()
	tooltest.Must(lay(t, body))
	tooltest.Must(lay(t, body, "Mill 1", "Mill 9"))
	if f := body.Feeders; len(f) != 6 || !f[0].Retired || f[1].Retired || f[1].Name != "Mill 2" || f[5].Name != "Mill 9" {
		t.Errorf("%+v", f)
	}
	body.Authorities[1].Proposers = []manifest.AgentID{3}
	if notes := tooltest.Must(feeders.Sheets{}.Lay(body)); len(notes) != 1 || len(body.Grants) != 1 || body.Feeders[1].Retired {
		t.Error(notes, body.Grants)
	}
}

func TestGatewaysFileJoinsTheOfficesSettingsToTheTable(t *testing.T) {
	body := network()
	tooltest.Must(lay(t, body))
	if _, err := feeders.GatewayFile(body, "id", 0); err == nil || !strings.Contains(err.Error(), "needs [question.shed]") {
		t.Errorf("a stage with no question gives %v", err)
	}
	var shared step.Keys
	tooltest.Must(0, toml.Unmarshal([]byte("question = { shed.amounts = [0, 100, 10], restore = {} }\ndevice.rtu = { poll = '1s', address = 'elsewhere' }"), &shared))
	for agent, counts := range []map[string]int{
		{"poll = '1s'": 1, "elsewhere": 0, "at_least = 30.0": 1, "when = 'restore'": 2, "Hospital": 0, "authority = 'north'": 1},
		{"type = 'uint16'": 2, "scale = 0.001": 1, "Mill": 0},
	} {
		file := string(tooltest.Must(feeders.GatewayFile(body, "id", manifest.AgentID(agent), shared)))
		for text, want := range counts {
			if strings.Count(file, text) != want {
				t.Errorf("want %q %d times in\n%s", text, want, file)
			}
		}
	}
}

func TestGatewaysFileNamesEachAuthorityWithFeedersInWhichItVotes(t *testing.T) {
	body := network()
	tooltest.Must(lay(t, body))
	body.Authorities[0].Voters = []manifest.AgentID{0, 1}
	for _, hasFeeders := range []bool{false, true} {
		if hasFeeders {
			body.Feeders[0].Authority = 0
		}
		file := string(tooltest.Must(feeders.GatewayFile(body, "id", 1)))
		if !strings.Contains(file, "authority = 'north'") || strings.Contains(file, "other_authorities") || strings.Contains(file, "votes_only = ['south']") != hasFeeders {
			t.Errorf("south has feeders: %t\n%s", hasFeeders, file)
		}
	}
}

func TestStandbyGetsItsOwnMasterAddressAndClosesNothing(t *testing.T) {
	body := network()
	tooltest.Must(lay(t, body))
	body.Feeders[0].Gateways = []manifest.AgentID{0, 3, 1}
	if file := string(tooltest.Must(feeders.GatewayFile(body, "id", 3))); !strings.Contains(file, "master = 2") || !strings.Contains(file, "closer = '"+body.Agents[0].Name+"'") {
		t.Error(file)
	}
	if _, err := feeders.GatewayFile(body, "id", 1); err == nil || !strings.Contains(err.Error(), "an agent of its own") {
		t.Errorf("a closer that also stands by gives %v", err)
	}
}

const wired = "Feeder,Substation,Protocol,Address,Outstation,Trip,Close,Position,Lockout,Usual MW,Group,Exempt,Notes\n" +
	"Mill 1,mill,dnp3,192.0.2.7,10,0,0,0,8,5,A,no,\n" +
	"Ferry 1,ferry,dnp3,192.0.2.8,10,0,0,0,8,4,,yes,\n"

func layText(t *testing.T, edits ...string) (*manifest.Body, error) {
	body, path := network(), filepath.Join(t.TempDir(), "feeders.csv")
	tooltest.Must(0, os.WriteFile(path, []byte(strings.NewReplacer(edits...).Replace(wired)), 0o600))
	_, err := feeders.Sheets{Feeders: path}.Lay(body)
	return body, err
}

func TestCellThatCouldMeanSomethingElseIsRefused(t *testing.T) {
	tooltest.Must(layText(t))
	for want, edits := range map[string][]string{
		`line 2: Usual kW "5.000" could have`:      {"Usual MW", "Usual kW", ",5,", ",5.000,"},
		`line 2: Usual MW "1.500" could have`:      {",5,", ";1.500;", ",", ";"},
		`line 2: column 11 holds "A", and has no`:  {"Group", ""},
		"line 3: 14 cells under 13 headings":       {",4,", ",1,8,"},
		"line 2: 14 cells under 13 headings":       {",4,", ",1,8,", ",5,A", ",5,5,"},
		"line 3: Usual MW may be 1,8":              {",4,", ",1,8,", ",\n", "\n"},
		`Reads closed "2" is never read`:           {"Notes", "Reads open,Reads closed", ",\n", ",1,2\n", ",0,8", ",double 0,8"},
		`Reads closed "0" is also what an open`:    {"Notes", "Reads closed", ",\n", ",0\n"},
		`Trip "coil 00002" looks counted from 1`:   {"dnp3", "modbus", "0,0,0,8", "coil 00002,coil 17,discrete 1,discrete 9"},
		`"192.0.2.7:20000" is a point of feeder`:   {"192.0.2.8", "192.0.2.7"},
		`"binary 0" of device "rtu" is a point of`: {",0,8,5", ",0,0,5"},
		`the heading "Meter (A)" is not in MW`:     {"Notes", "Meter (A)", ",\n", ",3\n"},
		`contradicts the heading "Meter (kW)"`:     {"Notes", "Meter (kW),Meter scale", ",\n", ",3,0.1\n"},
		`heading "Trip (hex)" would not be heeded`: {"Trip", "Trip (hex)"},
		`Usual MW "5\n7" holds more than one`:      {",5,", ",\"5\n7\","},
		`Usual MW "5¹" holds more than one`:        {",5,", ",5¹,"},
		`Longest off "1 5m" holds more than one`:   {"Notes", "Longest off", ",\n", ",1 5m\n"},
		`line 2: "# 2 Mill" could begin a comment`: {"Mill 1", "# 2 Mill"},
		`Address "192.0.2.7/24" is not a host`:     {"192.0.2.7", "192.0.2.7/24"},
		`Address "192.0.2" is not a host`:          {"192.0.2.7", "192.0.2"},
		`Group "#N/A" is what a spreadsheet shows`: {",A,", ",#N/A,"},
		`Outstation "1.024" is not a whole number`: {",10,", ",1.024,"},
		`Outstation "1.000" is not a whole number`: {",10,", ",1.000,"},
		`Usual MW "6500" is over`:                  {",5,", ",6500,"},
		`a shed would send "close 5"`:              {",10,0,", ",10,close 5,"},
	} {
		if _, err := layText(t, edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestCellGivesWhatItsAuthorMeant(t *testing.T) {
	for want, edits := range map[manifest.Point][]string{
		{Key: "load_scale", Value: "0.001"}:        {"Notes", "Meter (kW)", ",\n", ",3\n"},
		{Key: "load_scale", Value: "-0.001"}:       {"Notes", "Meter kW,Meter scale", ",\n", ",3,-0.001\n"},
		{Key: "address", Value: "192.0.2.7:20001"}: {"192.0.2.7", "tcp://192.0.2.7:20001"},
		{Key: "address", Value: "192.0.2.8:20000"}: {"192.0.2.7", "192.0.2.8", "Notes", "LAN", "no,\n", "no,mill\n", "yes,\n", "yes,ferry\n"},
	} {
		if body, err := layText(t, edits...); err != nil || body.Feeders[0].Point(want.Key) != want.Value {
			t.Errorf("want %v, got %v, %+v", want, err, body.Feeders)
		}
	}
}

func TestRestoreThatWouldCloseNothingIsRefused(t *testing.T) {
	body := network()
	tooltest.Must(lay(t, body))
	for rows, refused := range map[string]bool{"": true, "{ breaker = 'Mill 2' }": true, "{ breaker = 'Mill 2' }, { breaker = 'Mill 3' }": false} {
		var shared step.Keys
		tooltest.Must(0, toml.Unmarshal([]byte("question = { shed.amounts = [0, 100, 10], back = { restores = 'shed', close = ["+rows+"] } }"), &shared))
		if _, err := feeders.GatewayFile(body, "id", 0, shared); (err != nil) != refused {
			t.Errorf("with the rows %q: %v", rows, err)
		}
	}
}

func TestOwnKeyOverrulesTheSharedOneInAnyCase(t *testing.T) {
	shared, own := step.Keys{"mesh": step.Keys{"watch_only": false}}, step.Keys{"Mesh": step.Keys{"Watch_only": true}}
	file := strings.ToLower(string(tooltest.Must(feeders.GatewayFile(tooltest.Must(layText(t)), "id", 0, shared, own))))
	if strings.Count(file, "watch_only") != 1 || !strings.Contains(file, "watch_only = true") {
		t.Error(file)
	}
}

func TestNoRowColumnOrUnitIsLostInSilence(t *testing.T) {
	header, _, _ := strings.Cut(wired, "\n")
	for want, edits := range map[string][]string{
		`line 3: the header is repeated with "Usual (MW)"`: {"Usual MW", "Usual (kW)", "Ferry 1", strings.Replace(header, "MW", "(MW)", 1) + "\nFerry 1"},
		`line 3: the header is repeated with "Trip (hex)"`: {"Ferry 1", strings.Replace(header, "Trip", "Trip (hex)", 1) + "\nFerry 1"},

		"line 3: Usual MW may be 1,8":        {"Group", "Priority,Group", ",5,", ",5,1,", ",4,", ",1,8,99,", ",\n", "\n"},
		"line 4: Usual MW may be 1,8":        {"no,\n", "no,new\nMill 2,mill,,,,,,,,2,,x\n", ",4,,yes,", ",1,8,,x"},
		`line 3: Notes "yes" may have slid`:  {",5,A,no,", ",5,5,,", ",4,,yes,", ",1,8,,yes"},
		`line 3: Group "x" may have slid`:    {",4,,yes,", ",4,x,"},
		`line 3: Group "yes" may have slid`:  {",4,,yes,", ",4,yes,,"},
		`Longest off (s) "3.600" could have`: {"Notes", "Longest off (s)", ",\n", ",3.600\n"},
		`the point in "1.500" could`:         {"Notes", "kV", ",\n", ",\"10,5\"\n", ",5,", ",1.500,"},
		`Usual MW "1.500" could have`:        {"Notes", "Meter scale", ",\n", ";0.001\n", ",5,", ";1.500;", ",", ";"},
		`line 1: "Mill 9" looks like a row`:  {"Feeder,", "Mill 9,mill,dnp3,192.0.2.7,10,1,1,1,8,5,A,no,\nFeeder,"},
		`"Do not shed" would not be read`:    {"Notes", "Do not shed"},
		`"UF relay" would not be read`:       {"Notes", "UF relay"},
		`"Under-freq." would not be read`:    {"Notes", "Under-freq."},
		`"Port" would not be read`:           {"Notes", "Port"},
		`Priority "N/A" would count as 0`:    {"Notes", "Priority", ",\n", ",N/A\n"},
		`"analog 3" of device "rtu" is a`:    {"Notes", "Meter", "no,\n", "no,3\nMill 2,mill,dnp3,192.0.2.7,10,1,1,1,8,5,A,no,3\n"},
		`"Usual kW (MW)" has two units`:      {"Usual MW", "Usual kW (MW)"},
	} {
		if _, err := layText(t, edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	tooltest.Must(layText(t, "Group", "Longest off", ",A,", ",45min,", "yes,\n", "yes\n"))
	tooltest.Must(layText(t, "Feeder,", "Feeders,North,2027\nFeeder,", "no,\n", "no,new cable\n", ",4,,yes,", ",1.8,,yes"))
}

func TestSheetThatWouldSwitchAnotherFeederOrNoneIsRefused(t *testing.T) {
	for want, edits := range map[string][]string{
		`"Modbus unit" would not be read`:      {"Notes", "Modbus unit"},
		`"Slave ID" would not be read`:         {"Notes", "Slave ID"},
		`"Unit no." would not be read`:         {"Notes", "Unit no."},
		`"Device ID" would not be read`:        {"Notes", "Device ID"},
		`"Modbus address" would not be read`:   {"Notes", "Modbus address"},
		`"Master address" would not be read`:   {"Notes", "Master address"},
		`"trip 1" of device "rtu" is a point`:  {"10,0,0,0,8,5", "10,0,1,0,8,5", "no,\n", "no,\nMill 2,mill,dnp3,192.0.2.7,10,1,0,1,8,5,A,no,\n"},
		`Stage MW "0" would leave the feeder`:  {"Notes", "UFLS,Stage MW", "no,\n", "no,yes,0\n", "yes,\n", "yes,,\n"},
		`groups "block 1" and "block 01" look`: {",A,", ",block 1,", ",4,,", ",4,block 01,"},
	} {
		if _, err := layText(t, edits...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	tooltest.Must(layText(t, "Notes", "Community", "10,0,0,0,8,5", "10,0,1,0,8,5", "no,\n", "no,\nMill 2,mill,dnp3,192.0.2.7,10,2,3,1,8,5,A,no,\n"))
	if _, err := lay(t, network(), "12.5", "12,5"); err == nil {
		t.Error("a limit with a decimal comma and no quotes is taken")
	}
}

func TestNumberThatMayBeAModbusUnitIsRefusedUnderAnyHeading(t *testing.T) {
	layWith := func(headings, cells string) error {
		path := filepath.Join(t.TempDir(), "feeders.csv")
		tooltest.Must(0, os.WriteFile(path, []byte("Feeder,Substation,Usual MW,Exempt,Protocol,Address,Trip,Close,Position,Lockout,"+headings+
			"\nMill 1,mill,5,no,modbus,192.0.2.8,coil 1,coil 2,discrete 0,discrete 1,"+cells+"\n"), 0o600))
		_, err := feeders.Sheets{Feeders: path}.Lay(network())
		return err
	}
	for _, heading := range []string{"Modbus device ID", "Modbus TCP unit ID", "Station address", "UID", "Node", "Device (Modbus unit)", "RTU #"} {
		for _, cell := range []string{"2", "09", "2.0", "0x0A"} {
			if err := layWith(heading, cell); err == nil || !strings.Contains(err.Error(), "may be the Modbus unit") {
				t.Errorf("%s under %q gives %v", cell, heading, err)
			}
		}
		tooltest.Must(0, layWith(heading+",Unit", "2,2"))
		tooltest.Must(0, layWith(heading, "east"))
	}
	tooltest.Must(0, layWith("Customers,Notes", "1200,2"))
}
