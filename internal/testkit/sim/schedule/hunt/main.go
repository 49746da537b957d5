// Command hunt prints each promise that the schedules of COUNT seeds from FROM break. It is `qmesh-lab simulate`
// without the rest of the lab, which .ci/check-planted would otherwise build again for every bug.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime/debug"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/testkit/sim/schedule"
)

func main() {
	var from, count uint64
	if _, err := fmt.Sscan(strings.Join(os.Args[1:], " "), &from, &count); err != nil {
		log.Fatal("usage: hunt FROM COUNT")
	}
	debug.SetGCPercent(800)
	schedule.RunMany(context.Background(), from, count, schedule.Options{}, func(report schedule.Report) {
		if report.Violation != nil {
			fmt.Println(report.Violation)
		}
	})
}
