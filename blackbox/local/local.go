// Package local runs the outside check on one machine. Groups of hosts stand in for machines: each has
// its own loopback address, and a fault hits a whole group.
package local

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/blackbox/agents"
	"github.com/quarantine-mesh/qmesh/blackbox/judge"
	"github.com/quarantine-mesh/qmesh/blackbox/record"
	"github.com/quarantine-mesh/qmesh/blackbox/site"
)

const machines = 8

// Logs is the folder of a run that has the hosts' logs.
const Logs = "logs"

type mesh struct {
	site    *site.Site
	paths   site.Paths
	tls     *tls.Config
	network *Network
	// limit is how long the plan waits for a tally, or for a machine to catch up.
	limit time.Duration
	// A fault of a machine's processes waits for the last one to be undone.
	busy [machines]sync.Mutex

	mu    sync.Mutex
	hosts Hosts
}

// Run carries out a plan with the programs in bin. It leaves the site, the hosts' logs, the record and the faults in dir.
// If the plan waits in vain for a tally, Run judges the record so far, and returns an error beside the report.
func Run(ctx context.Context, plan Plan, bin, dir string) (report judge.Report, err error) {
	m := &mesh{limit: time.Minute + plan.Patience, paths: site.Paths{Bin: bin, Site: filepath.Join(dir, "site"), Data: filepath.Join(dir, "data"), Logs: filepath.Join(dir, Logs)}}
	spec := plan.Spec
	spec.Proxied, spec.FirstPort = true, 11400
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(250)) // Runs side by side do not meet.
	for machine := range machines {
		spec.Machines = append(spec.Machines, fmt.Sprint(subnet, machine+1))
	}
	m.site, err = site.Enrol(spec, bin, m.paths.Site)
	if err != nil {
		return report, err
	}
	m.tls, err = site.ClientTLS(m.paths.Site)
	if err != nil {
		return report, err
	}
	if m.network = newNetwork(m.site); plan.Hosts == nil {
		plan.Hosts = newProcesses
	}
	m.hosts, err = plan.Hosts(m.site, m.paths, m.network)
	if err != nil {
		return report, err
	}
	defer m.hosts.Close()
	defer m.network.setCut(nil)
	defer func() { err = errors.Join(err, m.kill(all), os.RemoveAll(m.paths.Data)) }()
	if err := m.start(all, site.Empty); err != nil {
		return report, err
	}
	office, err := site.NewOffice(bin, m.paths.Site)
	if err != nil {
		return report, err
	}
	load, err := agents.Start(ctx, m.site, office, m.tls, plan.Rate, plan.Patience)
	if err != nil {
		return report, err
	}
	defer load.Close()
	faults, err := m.follow(ctx, plan)
	if err == nil && plan.Patience > 0 {
		err = m.awaitChangedAuthorities(ctx)
	}
	if err != nil && !errors.Is(err, context.DeadlineExceeded) {
		return report, err
	}
	rec, lines := load.Finish(), ""
	for _, fault := range faults {
		lines += fault.String() + "\n"
	}
	return judge.Check(m.site, rec, faults),
		errors.Join(err, ctx.Err(), rec.Save(filepath.Join(dir, "record")), os.WriteFile(filepath.Join(dir, "faults"), []byte(lines), 0o644))
}

// follow makes the plan's tracks of faults side by side, and then its steps.
func (m *mesh) follow(ctx context.Context, plan Plan) ([]record.Fault, error) {
	if err := wait(ctx, plan.WarmUp); err != nil {
		return nil, err
	}
	var group errgroup.Group
	made := make([][]record.Fault, len(plan.Tracks)+1)
	for n, track := range plan.Tracks {
		group.Go(func() (err error) {
			made[n], err = m.followSteps(ctx, track)
			return err
		})
	}
	err := group.Wait()
	if err == nil {
		made[len(plan.Tracks)], err = m.followSteps(ctx, plan.Steps)
	}
	return slices.Concat(made...), err
}

func (m *mesh) followSteps(ctx context.Context, steps []Step) (faults []record.Fault, err error) {
	for _, step := range steps {
		if step.Kind == afterSave {
			step.Machines, err = m.awaitSave(ctx, &m.site.Authorities[0])
			if err != nil {
				return faults, err
			}
		}
		fault, err := m.make(ctx, step)
		faults = append(faults, fault)
		if err == nil && m.site.Wide() && fault.LosesDisk() { // The manual wants one disk replaced at a time.
			ready, cancel := context.WithTimeout(ctx, m.limit)
			err = agents.AwaitReady(ready, m.site, m.tls, step.Machines[0])
			cancel()
		}
		if err := errors.Join(err, wait(ctx, step.Then)); err != nil {
			return faults, fmt.Errorf("%s of machines %v: %w", step.Kind, step.Machines, err)
		}
	}
	return faults, nil
}

// make makes a fault, and undoes it when its time is up.
func (m *mesh) make(ctx context.Context, step Step) (record.Fault, error) {
	if step.Kind != record.Partition && step.Kind != record.OneWay {
		for _, machine := range step.Machines {
			m.busy[machine].Lock()
			defer m.busy[machine].Unlock()
		}
	}
	from := time.Now()
	undo, err := m.inflict(step)
	if err == nil {
		err = wait(ctx, step.For)
	}
	if err == nil {
		err = undo()
	}
	return record.Fault{Kind: step.Kind, Machines: step.Machines, From: from, To: time.Now()}, err
}

func (m *mesh) inflict(step Step) (undo func() error, err error) {
	hit := func(machine int) bool { return slices.Contains(step.Machines, machine) }
	switch step.Kind {
	case pause:
		return func() error { return m.pause(step.Machines, false) }, m.pause(step.Machines, true)
	case record.Partition:
		m.network.setCut(func(from, to int) bool { return hit(from) != hit(to) })
	case record.OneWay:
		m.network.setCut(func(from, to int) bool { return hit(from) && !hit(to) })
	default:
		return func() error { return m.start(step.Machines, disks[step.Kind]) }, m.kill(step.Machines)
	}
	return func() error { m.network.setCut(nil); return nil }, nil
}

// awaitChangedAuthorities lets each authority that manifests have changed save a tally, however slow the machine is.
func (m *mesh) awaitChangedAuthorities(ctx context.Context) error {
	var group errgroup.Group
	for _, a := range m.site.Authorities {
		if m.changes(&a) {
			group.Go(func() error {
				_, err := m.awaitSave(ctx, &a)
				return err
			})
		}
	}
	return group.Wait()
}

func (m *mesh) changes(a *site.Authority) bool {
	for manifest := uint64(2); manifest <= m.site.Newest(); manifest++ {
		if m.site.Touches(a, manifest) {
			return true
		}
	}
	return false
}

// awaitSave returns the machine of whichever host next saves a tally of an authority.
func (m *mesh) awaitSave(ctx context.Context, authority *site.Authority) ([]int, error) {
	ctx, cancel := context.WithTimeout(ctx, m.limit)
	defer cancel()
	saved := make(chan int, len(authority.Proposers))
	for _, host := range authority.Proposers {
		go func() {
			if h := &m.site.Hosts[host]; agents.AwaitSave(ctx, m.tls, h, authority.Name) == nil {
				saved <- h.Machine
			}
		}()
	}
	select {
	case machine := <-saved:
		return []int{machine}, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("waiting for %s to save a tally: %w", authority.Name, ctx.Err())
	}
}

// each calls do for the hosts of some machines.
func (m *mesh) each(machines []int, do func(host int) error) (err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, host := range m.hostsOf(machines) {
		err = errors.Join(err, do(host))
	}
	return err
}

func (m *mesh) hostsOf(machines []int) (hosts []int) {
	for host, h := range m.site.Hosts {
		if slices.Contains(machines, h.Machine) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (m *mesh) start(machines []int, disk site.Disk) error {
	return m.each(machines, func(host int) error {
		if err := m.paths.Prepare(&m.site.Hosts[host], disk); err != nil {
			return err
		}
		return m.hosts.Start(host)
	})
}

func (m *mesh) pause(machines []int, paused bool) error {
	return m.each(machines, func(host int) error { return m.hosts.Pause(host, paused) })
}

func (m *mesh) kill(machines []int) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.hosts.Kill(m.hostsOf(machines))
}

func wait(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err()
}
