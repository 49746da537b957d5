package field

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// controlRoom is two hosts with a dispatcher each, and a gateway for breakers 0 and 1 of an outstation. All of it is made by the commands.
type controlRoom struct {
	*testing.T
	office, host string
}

func (c controlRoom) write(dir, name, text string) string {
	return tooltest.Must(filepath.Join(dir, name), os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
}

func (c controlRoom) qmesh(dir, typed string, args ...string) *harness.Process {
	return harness.QmeshReading(c.T, strings.NewReader(typed), append(args, "--dir", dir)...)
}

func newControlRoom(t *testing.T, rtuAddress string, countsOperations bool) controlRoom {
	east, west := "", ""
	if countsOperations {
		east, west = "0", "1"
	}
	return newControlRoomWith(t, "dnp3,"+rtuAddress+",10,0,0,0,3,"+east, "dnp3,"+rtuAddress+",10,1,1,1,3,"+west)
}

// newControlRoomWith takes the wiring of each feeder, as the sheet has it.
func newControlRoomWith(t *testing.T, east, west string) controlRoom {
	dir := tooltest.Must(os.MkdirTemp("", "qm"))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	c := controlRoom{t, dir, filepath.Join(dir, "mill")}
	tooltest.Must(0, os.Mkdir(filepath.Join(dir, "enrolments"), 0o700))
	c.write(dir, "topology.csv", "a,b\nmill,spare\n")
	c.write(dir, "inventory.csv", "agent,host,authority,role,period,deadline\nmill,mill,north,voter,500ms,8s\ndispatcher,mill,north,proposer\nchief,spare,north,proposer\n")
	c.write(dir, "dispatchers.csv", "dispatcher,limit MW,shortest rotation,alone MW,approvers\ndispatcher,12,1s,10,chief\nchief,12,1s\n")
	counter := "breaker.'F'.operations = 'none'\n"
	if !strings.HasSuffix(east, ",") {
		counter = "point.'F/operations'.max_age = '1m'\n"
	}
	c.write(dir, "feeders.csv", "feeder,substation,MW,exempt,protocol,address,outstation,trip,close,position,lockout,operations\n"+
		"Hospital,mill,9,yes\n=east,mill,5,no,"+east+"\nwest,mill,5,no,"+west+"\n")
	patient := "mesh.relies_on_voters = true\ndevice.rtu = { poll = '50ms', timeout = '1m' }\n"
	for _, name := range []string{"=east", "west"} {
		patient += strings.ReplaceAll("breaker.'F'.confirm_within = '1m'\npoint.'F/position'.max_age = '1m'\npoint.'F/lockout'.max_age = '1m'\n"+counter, "F", name)
	}
	c.write(dir, "gateway.toml", patient)
	for i, host := range []string{"mill", "spare"} {
		address := tooltest.Must(rtu.FreeAddress(fmt.Sprint("127.0.9.", 1+i)))
		c.qmesh(filepath.Join(dir, host), "", "enrol", host, "--address", address, "--out", filepath.Join(dir, "enrolments", host+".enrolment")).Want(0)
	}
	draft, key := filepath.Join(dir, "1.manifest"), filepath.Join(dir, "operator.key")
	operator := strings.TrimSpace(harness.Qmesh(t, "keygen", key).Want(0))
	c.qmesh(dir, "", "manifest", "draft", draft, "--trial", "--operator", operator).Want(0, "up to 12000 kW")
	c.qmesh(dir, "", "manifest", "sign", draft, "--key", key).Want(0)
	for _, folder := range []string{dir, c.host, filepath.Join(dir, "spare")} {
		if c.qmesh(folder, "", "manifest", "install", draft).Want(0); folder != dir {
			c.qmesh(folder, "", "run")
		}
	}
	c.qmesh(dir, "", "gateways").Want(0)
	files := filepath.Join(dir, "gateways", "mill")
	c.write(dir, "gateway-mill.toml", fmt.Sprintf("mesh.api = 'unix:%s/api.sock'", c.host))
	c.qmesh(dir, "", "gateways").Want(0, "from manifest 1")
	c.write(files, "agent.credential", c.qmesh(c.host, "", "credential", "mill").Want(0))
	c.write(files, "viewer.credential", c.qmesh(c.host, "", "credential", "--viewer").Want(0))
	harness.Start(t, nil, harness.Build(t, "cmd/qmesh-gateway"), "run", filepath.Join(files, "mill.toml"))
	// Until the voters have answered, the screen says NOT KNOWN. An order that is given then is saved, and cannot be awaited again.
	c.await(`(?s)north: ordered 0 MW.*2 +west +5 MW \(usual\) +on`, "", "feeders", "--all")
	return c
}

// await runs a command until what it prints matches.
func (c controlRoom) await(pattern, typed string, args ...string) {
	c.Helper()
	hosttest.Eventually(c.T, fmt.Sprint(args, " to print ", pattern), func() bool {
		command := c.qmesh(c.host, typed, args...)
		command.Wait()
		return regexp.MustCompile(pattern).MatchString(command.Output())
	})
}

// rotate orders 5 MW off, and waits until both feeders have had a turn.
func (c controlRoom) rotate() {
	c.await(`(?s)open +\S+ +5 MW.*Ordered, in north/.*north: ordered 5 MW, off`, "yes\n", "shed", "north", "5MW", "--as", "dispatcher")
	hosttest.Eventually(c.T, "a rotation to be ordered", func() bool { // On a busy machine, one so quick never stands still.
		command := c.qmesh(c.host, "yes\n", "shed", "north", "5MW", "--rotate", "3s", "--as", "dispatcher")
		defer command.Kill()
		ordered := func() bool { return strings.Contains(command.Output(), "Ordered, in north/") }
		hosttest.Eventually(c.T, "an answer", func() bool { return command.Ended() || ordered() })
		return ordered()
	})
	for _, name := range []string{"'=east", "west"} {
		c.await(name+`,mill,,20[^,]+,20[^,]+,[\d.]+,5,no,no,`, "", "outages", "north")
	}
}

func (c controlRoom) restore() {
	c.await("north: ordered 0 MW, off 0 MW\n$", "", "restore", "north", "--yes", "--stage-every", "1s", "--as", "dispatcher")
}

// serve starts the example's outstation, and returns its address.
func (c controlRoom) serve() string {
	address, example := tooltest.Must(rtu.FreeAddress("127.0.0.1")), tooltest.Must(os.ReadFile(filepath.Join(harness.Root(), "examples/dispatch/outstation.toml")))
	file := strings.NewReplacer("127.0.0.1:20000", address, "/var/lib/qmesh", c.host).Replace(string(example))
	harness.Start(c.T, nil, harness.Build(c.T, "cmd/qmesh-gateway"), "run", c.write(filepath.Join(c.office, "gateways", "mill"), "outstation.toml", file))
	awaitPort(c.T, address)
	return address
}

func TestDispatcherGoesFromASheetToARotationThatTheControlCentreSees(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	station := rtu.NewDNP3(2)
	c := newControlRoom(t, serveDNP3(t, station.Outstation), true)
	c.qmesh(c.host, "", "shed", "north", "13", "--yes", "--as", "dispatcher").Want(2, "limit of 12 MW")
	c.qmesh(c.host, "", "shed", "north", "5", "--yes", "--as", "mill").Want(2, `does not let "mill" give orders`)
	c.qmesh(c.host, "", "shed", "north", "12", "--plan", "--as", "dispatcher").Want(0, "falls 2 MW short")
	c.qmesh(c.host, "y\n", "shed", "north", "5", "--as", "dispatcher").Want(1, "Nothing was ordered")
	if c.await("north: ordered 0 MW", "", "feeders"); len(station.Controls()) > 0 {
		t.Fatal("a breaker has moved with no order")
	}
	c.rotate()
	master := poll(t, c.serve(), "", "analog 0", "analog 1", "binary 0", "binary 20", "analog 20")
	master.run()
	master.await("analog 0 is 5", "analog 1 is 5", "binary 0 is 1", "binary 20 is 0", "binary 20 is 1", "analog 20 is 3")
	c.await("NOT YET ORDERED", "", "shed", "north", "11", "--yes", "--as", "dispatcher")
	other := controlRoom{t, c.office, filepath.Join(c.office, "spare")}
	other.await(`(?s)dispatcher has asked for this.*north: ordered 11 MW`, "yes\n", "approve", "north", "--as", "chief")
	c.await("ordered 11 MW, off 10 MW", "", "feeders")
	if c.restore(); !station.Closed(0) || !station.Closed(1) {
		t.Error("a breaker is open after the restore")
	}
}

func TestPeerOutstationIsShedInRotationAndPeerMasterSeesIt(t *testing.T) {
	needPeers(t)
	_, wire := peerOutstation(t)
	c, recording := newControlRoom(t, wire.address, false), t.TempDir() // The peer's counters do not follow its breakers.
	c.rotate()
	startPeer(t, "master", "-host", c.serve(), "-poll", "100ms", "-timeout", "1m", "-record", recording)
	for _, row := range []string{"Analog,0,5,ONLINE", "Analog,1,5,ONLINE", "Binary,20,OFF,ONLINE", "Binary,20,ON,ONLINE"} {
		hosttest.Eventually(t, "the peer to record "+row, func() bool {
			recorded, _ := os.ReadFile(filepath.Join(recording, "values.csv"))
			return strings.Contains(string(recorded), row)
		})
	}
	c.restore()
}
