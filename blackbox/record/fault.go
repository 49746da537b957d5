package record

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Fault is a time during which something was wrong with some machines.
type Fault struct {
	Kind     string
	Machines []int
	From, To time.Time
}

// The kinds of fault that leave a host's process, disk and clock alone. Any other word names a fault that does not.
const (
	Partition = "partition"
	OneWay    = "one-way"
)

// Pause is the kind of fault that freezes processes, and wakes them.
const Pause = "pause"

// Clock is the kind of fault that sets a running host's wall clock, and does nothing else.
const Clock = "clock"

// Kills reports whether the hosts' processes were ended.
func (f Fault) Kills() bool {
	return !slices.Contains([]string{Partition, OneWay, Pause, Clock}, f.Kind)
}

// LosesDisk reports whether hosts came back with an old or empty disk. The kinds of such faults end in "-disk".
func (f Fault) LosesDisk() bool { return strings.HasSuffix(f.Kind, "-disk") }

// String gives the fault as ParseFaults reads it.
func (f Fault) String() string {
	machines := make([]string, len(f.Machines))
	for i, m := range f.Machines {
		machines[i] = strconv.Itoa(m)
	}
	seconds := func(t time.Time) float64 { return float64(t.UnixMilli()) / 1000 }
	return fmt.Sprintf("%s %s %.3f %.3f", f.Kind, strings.Join(machines, ","), seconds(f.From), seconds(f.To))
}

// ParseFaults reads lines such as "pause 3,4 1799113200.5 1799113208": a kind, the machines' places, and
// the Unix times before the fault was made and after it was undone.
func ParseFaults(text string) ([]Fault, error) {
	var faults []Fault
	for n, line := range strings.Split(text, "\n") {
		if strings.TrimSpace(line) == "" {
			continue
		}
		fault, err := parseFault(line)
		if err != nil {
			return nil, fmt.Errorf("line %d is not KIND MACHINES FROM TO: %w", n+1, err)
		}
		faults = append(faults, fault)
	}
	return faults, nil
}

func parseFault(line string) (f Fault, err error) {
	var machines string
	var from, to float64
	if _, err := fmt.Sscan(line, &f.Kind, &machines, &from, &to); err != nil {
		return f, err
	}
	if to < from {
		return f, errors.New("it ends before it begins")
	}
	f.From, f.To = time.UnixMilli(int64(from*1000)), time.UnixMilli(int64(to*1000))
	for text := range strings.SplitSeq(machines, ",") {
		machine, err := strconv.Atoi(text)
		if err != nil {
			return f, err
		}
		f.Machines = append(f.Machines, machine)
	}
	return f, nil
}
