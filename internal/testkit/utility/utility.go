// Package utility lays out a made-up utility on a 60 Hz grid, from sheets as its office would write them.
// Each substation has a host, a gateway and a DNP3 RTU of package rtu. Two control centres each have a host and a dispatcher.
package utility

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/format/step"
	"github.com/quarantine-mesh/qmesh/internal/operator/feeders"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
)

// Authority is the only one.
const Authority = "north"

// Centres are the hosts after the substations, and Dispatchers their agents.
var (
	Centres     = []string{"centre", "backup"}
	Dispatchers = []string{"dispatcher", "relief"}
	places      = []string{"harbour", "mill", "quarry", "ferry", "orchard", "dunes", "ridge"}
)

const gatewayFile = `
mesh = { api = "unix:api.sock", viewer_credential_file = "", state = "gateway" }
point.frequency = { device = "rtu", at = "analog %d", valid = [55, 65] }

[question.shed]
point = "frequency"
local = false
amounts = [0, 100, 10]
vote = [{ below = 59.3, choose = 30 }]
propose = { below = 59.3 }

[question.restore]
restores = "shed"
point = "frequency"
options = ["restore", "hold"]
vote = [{ above = 59.9, choose = "restore" }]
otherwise = "hold"
propose = { above = 59.9, for = "10s" }
`

// Utility gives the sizes. At each substation, breaker 0 feeds a hospital, and breaker 1 also serves the automatic shed.
type Utility struct {
	Substations, Breakers, LimitMW int
	Period, ShortestRotation       time.Duration
	// Proposing is how many gateways may propose the automatic shed.
	Proposing int
}

// Substation names one, and its host and gateway, which have the same number.
func (Utility) Substation(i int) string {
	if i < len(places) {
		return places[i]
	}
	return fmt.Sprint("sub-", i)
}

// Feeder names one of a substation's.
func (u Utility) Feeder(i, breaker int) string {
	if breaker == 0 {
		return u.Substation(i) + " hospital"
	}
	return fmt.Sprint(u.Substation(i), " ", breaker)
}

// MW is what a feeder usually carries.
func (Utility) MW(i, breaker int) float64 { return float64(50+(13*i+7*breaker)%25) / 10 }

// RTU returns a substation's, with the usual loads.
func (u Utility) RTU(i int) *rtu.DNP3 {
	r := rtu.NewDNP3(u.Breakers)
	for breaker := range u.Breakers {
		r.SetLoad(breaker, u.MW(i, breaker))
	}
	return r
}

// Body writes the sheets into a folder, and returns a manifest's body with them. It takes the address of each substation's RTU.
func (u Utility) Body(office string, rtus []string) (manifest.Body, error) {
	body := manifest.Body{Authorities: []manifest.Authority{{Name: Authority, Period: u.Period}}}
	north := &body.Authorities[0]
	add := func(host, agent string, neighbours ...int) manifest.AgentID {
		id := manifest.HostID(len(body.Hosts))
		body.Hosts, body.Agents = append(body.Hosts, manifest.Host{Name: host, Address: "sim:0"}), append(body.Agents, manifest.Agent{Name: agent, Host: id})
		for _, i := range neighbours {
			body.Links = append(body.Links, manifest.Link{A: id, B: manifest.HostID(i % u.Substations)})
		}
		return manifest.AgentID(id)
	}
	table := []byte("Feeder,Substation,Usual MW,Group,Priority,Exempt,Under-frequency,Stage MW,Protocol,Address,Outstation,Trip,Close,Position,Lockout,Meter,Operations,LAN\n")
	for i := range u.Substations {
		north.Voters = append(north.Voters, add(u.Substation(i), u.Substation(i), i+1, i+max(2, u.Substations/10)))
		if i < u.Proposing {
			north.Openers, north.Proposers = append(north.Openers, manifest.HostID(i)), append(north.Proposers, manifest.AgentID(i))
		}
		for b := range u.Breakers {
			use := []string{"yes,no,", "no,both,30", "no,no,"}[min(b, 2)]
			table = fmt.Appendf(table, "%s,%s,%v,block %d,%d,%s,dnp3,%s,%d,%d,%d,%d,%d,%d,%d,%s\n",
				u.Feeder(i, b), u.Substation(i), u.MW(i, b), b, b, use, rtus[i], rtu.DNP3Outstation, b, b, b, u.Breakers+b, b, b, u.Substation(i))
		}
	}
	grants := []byte("Dispatcher,Limit MW,Shortest rotation\n")
	for i, centre := range Centres {
		id := add(centre, Dispatchers[i], i, i+u.Substations/3, i+2*u.Substations/3)
		north.Openers, north.Proposers = append(north.Openers, manifest.HostID(id)), append(north.Proposers, id)
		grants = fmt.Appendf(grants, "%s,%d,%v\n", Dispatchers[i], u.LimitMW, u.ShortestRotation)
	}
	sheets := feeders.Sheets{Feeders: filepath.Join(office, "feeders.csv"), Dispatchers: filepath.Join(office, "dispatchers.csv")}
	if err := errors.Join(os.WriteFile(sheets.Feeders, table, 0o600), os.WriteFile(sheets.Dispatchers, grants, 0o600)); err != nil {
		return body, err
	}
	_, err := sheets.Lay(&body)
	return body, err
}

// WriteGateway puts a substation's gateway.toml and credential into its host's folder, and returns the file's path.
func (u Utility) WriteGateway(network *setup.Network, i int, host config.Folder) (string, error) {
	var shared step.Keys
	if err := toml.Unmarshal(fmt.Appendf(nil, gatewayFile, u.Breakers), &shared); err != nil {
		return "", err
	}
	m, agent, path := network.Chain.Latest(), manifest.AgentID(i), host.Path("gateway.toml")
	file, err := feeders.GatewayFile(&m.Body, m.NetworkID().String(), agent, shared)
	return path, errors.Join(err, os.WriteFile(path, file, 0o600), os.WriteFile(host.Path("agent.credential"), []byte(network.Credential(agent)), 0o600))
}
