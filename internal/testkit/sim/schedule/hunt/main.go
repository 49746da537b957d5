// Command hunt prints each promise that the schedules of COUNT seeds from FROM break. It is `qmesh-lab simulate`
// without the rest of the lab, which .ci/check-planted would otherwise build again for every bug.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"runtime/debug"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim/schedule"
)

func main() {
	vary := flag.Bool("vary", false, "run variations of FROM, and not the seeds that follow it")
	flag.Parse()
	var options schedule.Options
	if *vary {
		options.Step = schedule.Variation
	}
	var from, count uint64
	if _, err := fmt.Sscan(strings.Join(flag.Args(), " "), &from, &count); err != nil {
		log.Fatal("usage: hunt [-vary] FROM COUNT")
	}
	debug.SetGCPercent(800)
	schedule.RunMany(context.Background(), from, count, options, func(report schedule.Report) {
		if report.Violation != nil {
			fmt.Println(report.Violation)
		}
	})
}
