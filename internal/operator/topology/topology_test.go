package topology

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestPublicTopologiesHaveTheirPublishedShape(t *testing.T) {
	tooltest.Slow(t)
	for file, want := range map[string][3]int{
		"grid30.csv": {30, 41, 4}, "grid800.csv": {800, 934, 231}, "grid8387.csv": {8387, 12995, 1296},
		"Geant2012.graphml": {40, 61, 8}, "Renater2010.gml": {43, 56, 4},
	} {
		topo, err := Read("../../../topologies/" + file)
		if err != nil {
			t.Fatal(err)
		}
		if got := [3]int{len(topo.Names), len(topo.Links), len(topo.Graph().CutVertices())}; got != want {
			t.Errorf("%s: nodes, links and cut vertices are %v, want %v", file, got, want)
		}
	}
}

func TestMessyFilesGiveTheCleanMesh(t *testing.T) {
	for name, text := range map[string]string{
		"repeats.csv":    "a,b\n2,10\n10,2\nx,10\nx,x\n2,10\n",
		"excel.csv":      "\ufeffsep=;\r\nOur mesh;;\r\n;;\r\nNote;To;From\r\n\"p; q\";2;10\r\n;;\r\n; x ;10\r\n",
		"headerless.csv": "# made on Monday\n2,10\n\n10,x",
		"two-parts.tsv":  "source\ttarget\r2\t10\rsource\ttarget\r10\tx\r",
		"utf16.csv":      "\xff\xfe2\x00,\x001\x000\x00\n\x00x\x00,\x001\x000\x00",
		"labels.gml": `# note
			graph [ edge [ source 2 target 10 graphics [ id 7 ] ] node [ id 2 label "[A]" ] node [ id 10 label "[A]" ]
			node [ id "x" ] edge [ source "x" target 10 ] edge [ source 10 target 2 ] ]`,
		"labels.graphml": `<?xml version="1.0" encoding="ISO-8859-1"?><graphml><key id="k" for="node" attr.name="label"/><graph>
			<node id="2"><data key="k">A</data></node><node id="10"><data key="k">A</data></node><node id="x"/>
			<edge source="10" target="2"/><edge source="x" target="10"/></graph></graphml>`,
	} {
		topo, err := Parse(name, strings.NewReader(text))
		if err != nil {
			t.Error(err)
		} else if !slices.Equal(topo.Names, []string{"2", "10", "x"}) || !slices.Equal(topo.Links, []Link{{A: 0, B: 1}, {A: 1, B: 2}}) {
			t.Errorf("%s: got %+v", name, topo)
		}
	}
}

func TestDelayAndRateColumnsSetTheirLinks(t *testing.T) {
	topo, err := Parse("m.csv", strings.NewReader("a,b,Rate,Delay\n1,2,1.5 Mbit/s,9ms\n2,1,64kbit,2.5 ms\n2,3,,0ms\n3,4\n"))
	if err != nil {
		t.Fatal(err)
	}
	want := []Link{
		{A: 0, B: 1, Delay: 9 * time.Millisecond, HasDelay: true, Rate: 64_000},
		{A: 1, B: 2, HasDelay: true}, {A: 2, B: 3},
	}
	if !reflect.DeepEqual(topo.Links, want) {
		t.Errorf("got %+v, want %+v", topo.Links, want)
	}
}

func TestBadFilesAreRefusedByCauseAndPlace(t *testing.T) {
	for _, c := range []struct{ name, text, want string }{
		{"m.csv", "", "m.csv: no links"},
		{"m.csv", "title\na,b\n1,2\n3\n", "line 4: a link needs two ends"},
		{"m.csv", "a,b,delay\n1,2,5\n", `line 2: delay "5"`},
		{"m.csv", "a,b,delay (one way = RTT/2)\n1,2,200 ms\n", "name only one"},
		{"m.csv", "a,b,delay (half the round trip)\n1,2,200 ms\n", "name only one"},
		{"m.csv", "a,b,Rate (bit/s)\n1,2,64.000\n", "thousands separator"},
		{"m.csv", "a,b,rate\n1,2,100MB\n", `line 2: rate "100MB"`},
		{"m.csv", "a,b\n1,Z\xfcrich\n", "line 2: node name \"Z\ufffdrich\" is not valid UTF-8"},
		{"m.csv", "a;b;rate (kbit/s);delay (ms)\n1;2;2.048;3\n2;3;64;12,5\n", `line 2: "12,5" has a decimal comma, so the point in "2.048"`},
		{"m.csv", "id,x,y\n1,2,3\n", "line 1: no header"},
		{"m.csv", "a,b\n1,\"2\n", "line 2"},
		{"m.csv", "a,b\n1,2\n2,3\n8,9\n", `piece 2 (size 2): "8" "9"`},
		{"m.xlsx", "PK\x03\x04\x00", "not a text file"},
		{"m.gml", "graph [\nnode [ id 1 ]\nedge [ source 1 target 2 ] ]", `line 3: edge names node "2"`},
		{"m.gml", "graph [\nnode [ id 1 ", `line 2: the bracket after "node"`},
		{"m.gml", strings.Repeat("a [ ", 100), "nested"},
		{"m.graphml", "<graphml>\n<node id='1'/>\n<node id='1'/></graphml>", `line 3: node id "1" is used twice`},
		{"m.graphml", "<graphml>\n<node id='1'>", "line 2"},
	} {
		if _, err := Parse(c.name, strings.NewReader(c.text)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %v, want an error with %q", c.text, err, c.want)
		}
	}
}

func FuzzParseNeverPanics(f *testing.F) {
	f.Add("a,b\n1,2\n")
	f.Add(`graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 ] ]`)
	f.Add(`<graphml><node id="1"><data>x</data></node><node id="2"/><edge source="1" target="2"/></graphml>`)
	f.Fuzz(func(t *testing.T, text string) {
		for _, name := range []string{"m.csv", "m.gml", "m.graphml"} {
			if topo, err := Parse(name, strings.NewReader(text)); err == nil && len(topo.Graph().Components()) != 1 {
				t.Errorf("%s: accepted a mesh in pieces", name)
			}
		}
	})
}

func TestHostsHaveTheNamesThatTheAuthorOfADrawingSees(t *testing.T) {
	const buses = `graph [ node [ id 0 label "1" ] node [ id 1 label "2" ] node [ id 2 label "3" ] edge [ source 0 target 1 ] edge [ source 1 target 2 ] ]`
	for _, c := range []struct{ file, text, known, want string }{
		{"m.gml", buses, "", "1-2 2-3"},
		{"m.gml", buses, "1 2", "1-2 2-3"},
		{"m.gml", buses, "0 1", "0-1 1-2"}, // A network that was set up by the ids.
		{"m.gml", `graph [ node [ id 0 isGroup 1 label "box" ] node [ id 1 gid 0 LabelGraphics [ text "Mill" ] ] node [ id 2 label "Mill" ]
			edge [ source 1 target 2 ] ]`, "", "Mill (1)-Mill (2)"},
		{"m.graphml", `<graphml><key id="d" for="all" attr.name="Name"/><graph><node id="box"><graph>
			<node id="n0"><data key="g"><y:ShapeNode><y:NodeLabel>North
			yard<y:LabelModel/></y:NodeLabel></y:ShapeNode></data></node><node id="n1"><data key="d">East</data></node>
			</graph><data key="d">Region</data></node><edge source="n0" target="n1"><data key="d">fibre</data></edge></graph></graphml>`, "", "East-North yard"},
	} {
		mesh, err := Parse(c.file, strings.NewReader(c.text))
		if err == nil {
			mesh, err = mesh.AsDrawn(strings.Fields(c.known)...)
		}
		if err != nil {
			t.Fatal(err)
		}
		var links []string
		for _, link := range mesh.Links {
			links = append(links, mesh.Names[link.A]+"-"+mesh.Names[link.B])
		}
		if got := strings.Join(links, " "); got != c.want {
			t.Errorf("%.40s: got %s, want %s", c.text, got, c.want)
		}
	}
}

func TestDelaysAndRatesTakeTheUnitsOfTheirHeadings(t *testing.T) {
	mesh, err := Parse("m.csv", strings.NewReader("a;b;Latency (ms);Bandwidth [Mbit/s];km\n1;2;2,5;10;7\n"))
	if want := (Link{A: 0, B: 1, Delay: 2500 * time.Microsecond, HasDelay: true, Rate: 1e7}); err != nil || mesh.Links[0] != want || !strings.Contains(mesh.Notes[0], `"km"`) {
		t.Fatalf("got %+v, %v", mesh, err)
	}
}

func TestRoundTripCountsAsTwiceTheDelay(t *testing.T) {
	for heading, cell := range map[string]string{"Latency (round trip)": "600 ms", "Latency (RTT)": "600ms", "Delay (RT)": "600 ms", `"Delay (ms, round-trip)"`: "600", "Latency ms (RTT)": "600", "Latency (one way)": "300 ms"} {
		mesh, err := Parse("m.csv", strings.NewReader("a,b,"+heading+"\n1,2,"+cell+"\n"))
		if err != nil || mesh.Links[0].Delay != 300*time.Millisecond {
			t.Errorf("%s: got %+v, %v", heading, mesh, err)
		}
	}
}

func TestDrawingsRateThatMayHaveAThousandsPointIsNotRead(t *testing.T) {
	mesh, err := Parse("m.gml", strings.NewReader(`graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 rate "2.048 kbit/s" ] ]`))
	if err != nil || mesh.Links[0].Rate != 0 || len(mesh.Notes) == 0 {
		t.Errorf("got %+v, %v", mesh, err)
	}
}

func TestALinkThatReadsLikeTheHeaderIsKept(t *testing.T) {
	if mesh, err := Parse("m.csv", strings.NewReader("a,b\nA,B\nB,C\nC,A\n")); err != nil || len(mesh.Links) != 3 {
		t.Fatalf("got %+v, %v", mesh, err)
	}
}

func TestLinkCountsWithTheWorstFiguresThatAFileGivesIt(t *testing.T) {
	const nodes = `<graph><node id="1"/><node id="2"/>`
	for name, c := range map[string]struct{ text, note string }{
		"directions.csv": {"from,to,rate,delay\n1,2,4Mbit,300ms\n2,1,9.6kbit,10ms\n1,2,,\n", "lowest rate"},
		"directions.gml": {`graph [ directed 1 node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 delay "300ms" rate "9.6kbit" ]
			edge [ source 2 target 1 delay "1ms" rate "1Gbit" ] ]`, "lowest rate"},
		"twice.gml": {`graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 delay "300ms" latency "1ms" rate "9.6kbit" ] ]`, "longest delay"},
		"units.gml": {`graph [ node [ id 1 ] node [ id 2 ] edge [ source 1 target 2 delay_ms 300 bandwidth_kbps 9.6 ] ]`, ""},
		"default.graphml": {`<graphml><key id="d" for="edge" attr.name="Delay (ms)"><default>300</default></key><key id="rate"><default>1bit</default></key>
			<key id="n" for="node" attr.name="latency"><default>9s</default></key>` + nodes + `<edge source="1" target="2"><data key="rate">9.6kbit</data></edge></graph></graphml>`, ""},
	} {
		mesh, err := Parse(name, strings.NewReader(c.text))
		if err != nil {
			t.Fatal(err)
		}
		notes := strings.Join(mesh.Notes, "\n")
		if want := []Link{{B: 1, Delay: 300 * time.Millisecond, HasDelay: true, Rate: 9600}}; !slices.Equal(mesh.Links, want) || !strings.Contains(notes, c.note) || (notes == "") != (c.note == "") {
			t.Errorf("%s: got %+v", name, mesh)
		}
	}
}

func TestHeaderAndLinkAreToldApart(t *testing.T) {
	const ring = "x,y\ny,z\nz,x\n"
	for text, c := range map[string]struct {
		links int
		says  string
	}{
		"Site A,Site B\n" + ring:                                {3, ""},
		"Rate,From Station,To Station\n1Mbit,x,y\n":             {1, ""},
		"Anfang,Ende\n" + ring:                                  {0, `line 1: no header names the two ends of a link in "Anfang,Ende"`},
		"Site A,Site B\nSite B,Site C\nSite C,Site A\n":         {3, "read as a link"},
		"Host 3,Host 1\nHost 1,Host 2\nHost 2,Host 3\n":         {3, "read as a link"},
		"Our mesh\nHost 1,Host 2\nHost 2,Host 3\nHost 3,Host 1": {2, "read as the header"},
		"a,b\nb,c\nc,a\n":                                       {2, "read as the header"},
		"x,y\ny,z,9.6kbit\n":                                    {2, "only the first two columns"},
	} {
		mesh, err := Parse("m.csv", strings.NewReader(text))
		if err != nil {
			mesh = &Topology{Notes: []string{err.Error()}}
		}
		if said := strings.Join(mesh.Notes, "\n"); len(mesh.Links) != c.links || !strings.Contains(said, c.says) || (said == "") != (c.says == "") {
			t.Errorf("%q: %d links, and %q", text, len(mesh.Links), said)
		}
	}
}

func TestNoLinkOrUnitIsLostInSilence(t *testing.T) {
	for text, want := range map[string]string{
		"mill,ferry\n# 2 Harbour,mill\n":                          "could begin a comment or a row",
		"dock,mill\nfrom,to\nmill,ferry\n":                        "lies above the header",
		"a,b,delay (ms)\nmill,ferry,5\na,b,delay (s)\nx,mill,1\n": "the header is repeated",
	} {
		if _, err := Parse("links.csv", strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}
