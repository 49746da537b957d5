package setup

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// writers is how many hosts' folders are written at once. Each waits for four syncs, which a disk can share among them.
const writers = 64

// Trial describes a network on one machine, in which every agent votes in one authority.
type Trial struct {
	AgentsPerHost int
	IP            string
	FirstPort     int
	Period        time.Duration
	// Deadline is the period, if it is 0.
	Deadline time.Duration
}

// Body lays the trial out on a topology.
func (t Trial) Body(mesh *topology.Topology) (body manifest.Body, err error) {
	hosts := len(mesh.Names)
	if t.AgentsPerHost < 1 || t.AgentsPerHost > min(manifest.MaxSeats, manifest.MaxElectorate/hosts) {
		return body, fmt.Errorf("%d agents on each of %d hosts: a host has 1 to %d, and an electorate at most %d",
			t.AgentsPerHost, hosts, manifest.MaxSeats, manifest.MaxElectorate)
	}
	if t.FirstPort < 1 || t.FirstPort+hosts > 1<<16 {
		return body, fmt.Errorf("there are not %d ports from %d upwards", hosts, t.FirstPort)
	}
	main := manifest.Authority{Name: "main", Period: t.Period, Deadline: t.Deadline}
	for id, name := range mesh.Names {
		body.Hosts = append(body.Hosts, manifest.Host{Name: name, Address: net.JoinHostPort(t.IP, strconv.Itoa(t.FirstPort+id))})
		main.Openers = append(main.Openers, manifest.HostID(id))
		for n := range t.AgentsPerHost {
			main.Voters = append(main.Voters, manifest.AgentID(len(body.Agents)))
			body.Agents = append(body.Agents, manifest.Agent{Name: name + "." + strconv.Itoa(n+1), Host: manifest.HostID(id)})
		}
	}
	degree := make([]int, hosts)
	for _, link := range mesh.Links {
		body.Links = append(body.Links, manifest.Link{A: manifest.HostID(link.A), B: manifest.HostID(link.B)})
		body.Declare(body.Links[len(body.Links)-1], link.Line())
		degree[link.A]++
		degree[link.B]++
	}
	slices.SortStableFunc(main.Openers, func(a, b manifest.HostID) int { return cmp.Compare(degree[b], degree[a]) })
	main.Openers = main.Openers[:min(3, hosts)]
	for _, opener := range main.Openers {
		main.Proposers = append(main.Proposers, manifest.AgentID(int(opener)*t.AgentsPerHost))
	}
	body.Authorities, body.Trial = []manifest.Authority{main}, true
	return body, nil
}

// HostFolder is where Write puts a host. Names are escaped, so that none can lead out of the folder.
func HostFolder(dir, name string) config.Folder {
	return config.Folder(filepath.Join(dir, "hosts", FileName(name)))
}

// FileName makes one visible element of a path from any name.
func FileName(name string) string {
	escaped := url.PathEscape(name)
	if rest, hidden := strings.CutPrefix(escaped, "."); hidden {
		escaped = "%2E" + rest
	}
	return escaped
}

// Write makes dir, with the operator's key, the first manifest and a folder for each host. It overwrites nothing.
func (n *Network) Write(dir string) error {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty", dir)
	}
	operator := config.Folder(dir)
	if err := operator.SaveChain(n.Chain); err != nil {
		return err
	}
	if err := config.SaveKey(operator.Path("operator.key"), n.Operator); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(writers)
	for id, host := range n.Chain.Latest().Hosts {
		group.Go(func() error {
			return n.WriteHost(HostFolder(dir, host.Name), manifest.HostID(id), operator.ManifestFile(1))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return disk.SyncDir(dir)
}
