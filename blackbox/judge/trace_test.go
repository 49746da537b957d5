package judge

import (
	"fmt"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func (st *story) trace(logs fstest.MapFS) string {
	var text strings.Builder
	Check(st.site, st.Record, st.faults).Trace(&text, 5, logs)
	return text.String()
}

func TestATraceHasTheHostsFaultsAndLogsOfItsBreachAndNoOthers(t *testing.T) {
	st := newStory(t)
	st.say(1, record.Read, client.CatchingUp) // It is asked at 14 s, for a slot that was saved at 10.5 s.
	st.fault("kill", 11*sec, 12*sec, 3)
	line := func(at time.Duration, msg string) string {
		return fmt.Sprintf(`{"time":%q,"level":"INFO","msg":%q,"host":"h1","neighbour":"h2"}`+"\n", st.Start.Add(at).Format(time.RFC3339Nano), msg)
	}
	trace := st.trace(fstest.MapFS{
		"h1.log": {Data: []byte(line(sec, "long before") + "no JSON\n" + line(13*sec, "link down") + line(30*sec, "long after"))},
		"h2.log": {Data: []byte(line(13*sec, "elsewhere"))},
	})
	for _, want := range []string{
		"== readable, episode 1 of 1", "h1 (machine 1) is next to h0 (machine 0)", "11.00 to 12.00: kill of machines [3]",
		"10.00: h0 got the slot for m5", "6 hosts said STATE_SAVED", "13.00 h1: link down,neighbour:h2",
	} {
		if !strings.Contains(trace, want) {
			t.Errorf("%q is missing from:\n%s", want, trace)
		}
	}
	for _, unwanted := range []string{"long before", "long after", "elsewhere", record.Partition} {
		if strings.Contains(trace, unwanted) {
			t.Errorf("%q is in:\n%s", unwanted, trace)
		}
	}
}

func TestBreachesOfOneStreamAtOneTimeAreOneEpisode(t *testing.T) {
	st := newStory(t)
	undeliverable(st)
	trace := st.trace(nil)
	for _, want := range []string{"== delivered, episode 1 of 1, with 2 breaches: h0>h1", "by the second of sending: 1:1.00", "h1.log: file does not exist"} {
		if !strings.Contains(trace, want) {
			t.Errorf("%q is missing from:\n%s", want, trace)
		}
	}
}

func TestEveryBreachHasATrace(t *testing.T) {
	tooltest.Slow(t)
	for name, doctor := range doctorings {
		check, _, _ := strings.Cut(name, ":")
		st := newStory(t)
		doctor(st)
		if !strings.Contains(st.trace(nil), "== "+check+",") {
			t.Errorf("%s has none", name)
		}
	}
}

func TestAQuoteNamesTheHostsOfAPath(t *testing.T) {
	st := newWideStory(t)
	got := newRun(st.site, st.Record, nil).shorten(`{"time":"","level":"DEBUG","msg":"a path lost a packet","host":"h10","path":[2,12,0],"losses":2}`)
	if want := "a path lost a packet,path:[h10,h2,h0],losses:2"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestManyLinesOfOneKindCrowdNoOtherOutOfATrace(t *testing.T) {
	st := newStory(t)
	st.say(1, record.Read, client.CatchingUp)
	line := func(msg string) string {
		return fmt.Sprintf(`{"time":%q,"level":"INFO","msg":%q}`+"\n", st.Start.Add(13*sec).Format(time.RFC3339), msg)
	}
	noise := strings.Repeat(line("noise"), 100)
	trace := st.trace(fstest.MapFS{"h1.log": {Data: []byte(noise + line("link down") + noise)}})
	if !strings.Contains(trace, "link down") || !strings.Contains(trace, "noise, 188 times more") || strings.Count(trace, "noise") > 50 {
		t.Errorf("got:\n%s", trace)
	}
}
