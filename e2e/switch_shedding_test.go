package e2e

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// district is a fleet's authority "north". Its dispatcher is on the first host, and its voters are gateways with one feeder of 5 MW each.
type district struct {
	*fleet
	substations []*substation
}

type substation struct {
	*rtu.DNP3
	host, name string
	gateway    *harness.Process
}

// addDistrict writes the office's sheets, before the first manifest.
func (f *fleet) addDistrict(hosts ...string) *district {
	d := &district{fleet: f}
	sheets := map[string]string{
		"inventory.csv":   string(tooltest.Must(os.ReadFile(f.office()+"/inventory.csv"))) + "dispatcher," + f.names[0] + ",north,proposer,500ms,8s\n",
		"gateway.toml":    "mesh.relies_on_voters = true", // No voter has a meter.
		"dispatchers.csv": "dispatcher,limit MW,shortest rotation\ndispatcher,100,1s\n",
		"feeders.csv":     "feeder,substation,MW,exempt,protocol,address,outstation,trip,close,position,lockout,operations\n",
	}
	for _, host := range hosts {
		s, listener := &substation{DNP3: rtu.NewDNP3(1), host: host, name: "sub-" + host}, tooltest.Must(net.Listen("tcp", f.IP+":0"))
		go func() { tooltest.Must(0, s.Serve(f.t.Context(), listener)) }()
		d.substations = append(d.substations, s)
		sheets["inventory.csv"] += s.name + "," + host + ",north,voter,500ms,8s\n"
		sheets["feeders.csv"] += fmt.Sprintf("feeder-%s,%s,5,no,dnp3,%s,10,0,0,0,1,0\n", host, s.name, listener.Addr())
		sheets["gateway-"+s.name+".toml"] = fmt.Sprintf(`
			mesh.api = %q
			device.rtu = { poll = '100ms', timeout = '1m' }
			breaker.feeder-%s.confirm_within = '1m'
			point.'feeder-%[2]s/position'.max_age = '1m'
			point.'feeder-%[2]s/lockout'.max_age = '1m'
			point.'feeder-%[2]s/operations'.max_age = '1m'
		`, f.Host(host).API(), host)
	}
	for name, text := range sheets {
		must(f.t, os.WriteFile(filepath.Join(f.office(), name), []byte(text), 0o600))
	}
	return d
}

func (d *district) file(s *substation, name string) string {
	return filepath.Join(d.office(), "gateways", s.host, name)
}

func (d *district) startGateways(program string) {
	d.run("gateways", "--dir", d.office()).Want(0)
	for _, s := range d.substations {
		must(d.t, os.WriteFile(d.file(s, "agent.credential"), []byte(d.Host(s.host).Credential(s.name)), 0o600))
		must(d.t, os.WriteFile(d.file(s, "viewer.credential"), []byte(d.Host(s.host).Credential("--viewer")), 0o600))
		s.gateway = harness.Start(d.t, nil, program, "run", d.file(s, s.name+".toml"))
	}
	d.awaitAllOn()
}

func (d *district) awaitAllOn() {
	d.t.Helper()
	for _, s := range d.substations {
		d.awaitOutput(d.names[0], "feeder-"+s.host+" 5 MW (usual) on", "feeders", "--all")
	}
}

// order gives one until it is saved. The command would go on until the breakers stand still.
func (d *district) order(args ...string) {
	d.t.Helper()
	hosttest.Eventually(d.t, fmt.Sprint("the order ", args), func() bool {
		command := d.run(append(args, "--yes", "--as", "dispatcher", "--dir", d.Host(d.names[0]).Dir)...)
		defer command.Kill()
		ordered := func() bool { return strings.Contains(command.Output(), "Ordered, in north/") }
		hosttest.Eventually(d.t, "an answer", func() bool { return command.Ended() || ordered() })
		return ordered()
	})
}

// closes counts on each breaker's controls being a trip and a close by turns.
func (d *district) closes() (count int) {
	for _, s := range d.substations {
		count += len(s.Controls()) / 2
	}
	return count
}

// awaitRotation waits for more closes than steps from before this moment could bring.
func (d *district) awaitRotation() {
	d.t.Helper()
	before := d.closes()
	hosttest.Eventually(d.t, "the order to go on rotating", func() bool { return d.closes() > before+2 })
}

// replaceGateways runs another program on the same files.
func (d *district) replaceGateways(program string) {
	for _, s := range d.substations {
		s.gateway.Signal(syscall.SIGTERM)
		s.gateway.Want(0)
		s.gateway = harness.Start(d.t, nil, program, "run", d.file(s, s.name+".toml"))
	}
}

func (d *district) shedAll() { d.await(false, "ordered 20 MW, off 20 MW", "shed", "north", "20") }

// await gives an order, and waits until every breaker stands so.
func (d *district) await(closed bool, view string, order ...string) {
	d.t.Helper()
	d.order(order...)
	hosttest.Eventually(d.t, fmt.Sprint("the breakers to obey ", order), func() bool {
		return !slices.ContainsFunc(d.substations, func(s *substation) bool { return s.Closed(0) != closed })
	})
	d.awaitOutput(d.names[0], view, "feeders")
}
