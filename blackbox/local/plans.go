package local

import (
	"time"

	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

// Plan is a network, its load, and its faults.
type Plan struct {
	Spec   site.Spec
	Rate   int // messages a second from each host
	WarmUp time.Duration
	// Patience is added to each wait for the mesh. A run on a busy machine needs Untimed.
	Patience time.Duration
	// Hosts, unless nil, runs the hosts in place of real processes.
	Hosts func(*site.Site, site.Paths, *Network) (Hosts, error)
	// Tracks are made side by side, before Steps. Only one may cut links, and only one may replace disks.
	Tracks [][]Step
	Steps  []Step
}

// Step is a fault that lasts For, and the time until the next.
type Step struct {
	Kind      string
	Machines  []int
	For, Then time.Duration
}

const (
	pause     = record.Pause
	kill      = "kill" // It also takes the backup that oldDisk restores.
	crash     = "crash"
	oldDisk   = "old-disk"
	emptyDisk = "empty-disk"
	afterSave = "kill-after-save" // It hits the first authority's acting host, wherever that is.
	blackout  = "kill-all"
)

var (
	disks = map[string]site.Disk{kill: site.Backup, crash: site.Intact, oldDisk: site.Old, emptyDisk: site.Empty, afterSave: site.Intact, blackout: site.Intact}
	all   = []int{0, 1, 2, 3, 4, 5, 6, 7}
)

// Untimed is a Patience after which a wait only detects a hang.
const Untimed = 3 * time.Minute

const sec = time.Second

// Short has each kind of fault once, in about a minute.
var Short = Plan{
	Spec: site.Spec{
		HostsPerMachine: 2, Authorities: 2, SeatsPerMachine: 2, Seed: 1,
		Attacks: []string{"equivocate-ballot"}, AttackEvery: 5 * sec,
	},
	Rate: 20, WarmUp: 6 * sec, Patience: Untimed,
	Steps: []Step{
		{kill, []int{4}, 1 * sec, 2 * sec},
		{record.Partition, []int{1}, 7 * sec, 1 * sec},
		{afterSave, nil, 3 * sec, 1 * sec},
		{oldDisk, []int{4}, 1 * sec, 2 * sec},
		{pause, []int{5}, 3 * sec, 1 * sec},
		{record.OneWay, []int{0, 1, 2}, 4 * sec, 2 * sec},
		{emptyDisk, []int{2}, 1 * sec, 3 * sec},
		{blackout, all, 1 * sec, 8 * sec},
	},
}

// Long leaves time between faults, so that the timed promises are put to the test after each.
var Long = Plan{
	Spec: site.Spec{
		HostsPerMachine: 4, Authorities: 2, SeatsPerMachine: 3, Seed: 2,
		Attacks: []string{"equivocate-ballot", "tamper-relay", "fork-log"}, AttackEvery: 8 * sec,
	},
	Rate: 20, WarmUp: 10 * sec,
	Steps: []Step{
		{kill, []int{1}, 4 * sec, 6 * sec},
		{record.Partition, []int{0}, 12 * sec, 8 * sec},
		{afterSave, nil, 10 * sec, 6 * sec},
		{pause, []int{2}, 8 * sec, 8 * sec},
		{oldDisk, []int{1}, 2 * sec, 10 * sec},
		{record.OneWay, []int{0, 1}, 8 * sec, 10 * sec},
		{record.Partition, []int{0, 2, 4, 6}, 8 * sec, 14 * sec},
		{emptyDisk, []int{0}, 2 * sec, 10 * sec},
		{afterSave, nil, 0, 1 * sec},
		{blackout, all, 3 * sec, 2 * sec},
		{blackout, all, 0, 27 * sec},
	},
}
