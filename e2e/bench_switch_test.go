package e2e

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

var (
	switchMesh    = flag.String("switch-mesh", "grid300", "the topology of BenchmarkSwitch")
	switchHistory = flag.Duration("switch-history", time.Hour, "for how long its authorities seem to have voted in every slot")
)

// BenchmarkSwitch takes real hosts to another protocol, back, and forward again, and counts the slots in a row that an authority loses.
// Each region of about 20 hosts votes in every slot of 2 s. To save waiting, its history is saved by a twin authority with shorter slots.
func BenchmarkSwitch(b *testing.B) {
	const period, watched = 2 * time.Second, 40 * time.Second
	mesh, err := topology.Read(topologyFile(*switchMesh))
	must(b, err)
	var links, names []string
	for _, link := range mesh.Links {
		links = append(links, fmt.Sprintf("h%d-h%d", link.A, link.B))
	}
	var walk func(host int)
	walk = func(host int) {
		if name := fmt.Sprint("h", host); !slices.Contains(names, name) {
			names = append(names, name)
			for _, next := range mesh.Graph().Neighbours(host) {
				walk(next)
			}
		}
	}
	walk(0)
	var regions, twins []electorate
	for i, n := 0, (len(names)+10)/20; i < n; i++ {
		hosts := names[i*len(names)/n : (i+1)*len(names)/n]
		regions = append(regions, electorate{fmt.Sprint("region-", i), hosts, period, period})
		twins = append(twins, electorate{fmt.Sprint("past-", i), hosts, period / 10, period})
	}
	old, next := buildRelease(b, "5.0", "qmesh/old"), buildRelease(b, "6.0", "qmesh/new")
	f := newFleet(b, old, strings.Join(links, " "), append(twins, regions...)...)
	f.stage(next, names...)
	f.startAll()
	load := f.load()
	load.saveRounds(twins, int(*switchHistory/period))
	for _, region := range regions {
		load.keepProposing(region)
	}
	pauses := func(at time.Time) (each []int) {
		time.Sleep(time.Until(at.Add(watched + 2*period)))
		saved, first := load.tallies(), uint64(at.UnixNano()/int64(period))-1
		for _, region := range regions {
			pause, longest := 0, 0
			for slot := first; slot < first+uint64(watched/period); slot++ {
				if pause++; saved[savedSlot{region.name, slot}] != "" {
					pause = 0
				}
				longest = max(longest, pause)
			}
			each = append(each, longest)
		}
		return each
	}
	b.ReportMetric(float64(slices.Max(pauses(time.Now().Add(3*period)))), "slots-calm")
	for n, step := range [][2]build{{old, next}, {next, old}, {old, next}} {
		at := time.Now().Add(10 * time.Second).Truncate(period).Add(time.Duration(n) * time.Second) // As a slot begins, and in the middle of one.
		file, _ := f.signSwitch(step[0], step[1], at)
		f.publish(file)
		each := pauses(at)
		f.awaitRelease(step[1], names...)
		b.Logf("%d hosts to %s: the regions lost %v slots in a row", len(names), step[1].name, each)
		b.ReportMetric(float64(slices.Max(each)), fmt.Sprint("slots-switch-", n+1))
	}
}
