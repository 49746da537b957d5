package site

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// office runs the operator's commands in the site's folder.
type office struct{ qmesh, dir string }

func (o office) run(args ...string) (string, error) {
	var complaint strings.Builder
	command := exec.Command(o.qmesh, args...)
	command.Dir, command.Stderr = o.dir, &complaint
	out, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("qmesh %s: %w: %s", strings.Join(args, " "), err, complaint.String())
	}
	return strings.TrimSpace(string(out)), nil
}

func (o office) write(name, text string) error {
	return os.WriteFile(filepath.Join(o.dir, name), []byte(text), 0o600)
}

const firstManifest = "office/manifests/000001.manifest"

// Enrol lays out a network and follows the operator's guide for it, with the programs in bin. It leaves
// in dir a folder for each host, with nothing under data yet, and the site for Load.
func Enrol(spec Spec, bin, dir string) (*Site, error) {
	s, err := LayOut(spec)
	if err != nil {
		return nil, err
	}
	qmesh, err := filepath.Abs(filepath.Join(bin, "qmesh"))
	if err != nil {
		return nil, err
	}
	o := office{qmesh, dir}
	if err := os.MkdirAll(filepath.Join(dir, "office", "enrolments"), 0o700); err != nil {
		return nil, err
	}
	err = s.eachHost(func(h *Host) error {
		_, err := o.run("enrol", h.Name, "--dir", h.folder(), "--address", h.Address, "--out", "office/enrolments/"+h.Name+".enrolment")
		return err
	})
	if err != nil {
		return nil, err
	}
	if s.Identity, err = o.signManifest(s); err != nil {
		return nil, err
	}
	if err := o.writeCertificate(); err != nil {
		return nil, err
	}
	if err := s.eachHost(func(h *Host) error { return o.equip(h, spec.Bind) }); err != nil {
		return nil, err
	}
	text, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	return s, o.write(siteFile, string(text))
}

func (h *Host) folder() string { return filepath.Join("hosts", h.Name) }

func (s *Site) eachHost(do func(*Host) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for i := range s.Hosts {
		group.Go(func() error { return do(&s.Hosts[i]) })
	}
	return group.Wait()
}

// signManifest returns the network's identity.
func (o office) signManifest(s *Site) (string, error) {
	if err := errors.Join(o.write("office/topology.csv", s.topology()), o.write("office/inventory.csv", s.inventory())); err != nil {
		return "", err
	}
	out, err := o.run("keygen", "operator.key")
	if err != nil {
		return "", err
	}
	for _, args := range [][]string{
		{"manifest", "draft", "1.manifest", "--dir", "office", "--note", "outside check", "--operator", out},
		{"manifest", "sign", "1.manifest", "--dir", "office", "--key", "operator.key"},
		{"manifest", "install", "1.manifest", "--dir", "office"},
		{"manifest", "verify", firstManifest},
	} {
		if out, err = o.run(args...); err != nil {
			return "", err
		}
	}
	identity := regexp.MustCompile(`[0-9a-f]{64}`).FindString(out)
	if identity == "" {
		return "", fmt.Errorf("qmesh manifest verify names no network: %q", out)
	}
	return identity, nil
}

// equip gives a host its manifest and settings, and collects its credentials.
func (o office) equip(h *Host, bind string) (err error) {
	if _, err := o.run("manifest", "install", firstManifest, "--dir", h.folder()); err != nil {
		return err
	}
	bound := func(address string) string {
		machine, port, _ := net.SplitHostPort(address) // LayOut joined them.
		return net.JoinHostPort(cmp.Or(bind, machine), port)
	}
	config := fmt.Sprintf("listen = %q\napi = %q\ntls_cert = %q\ntls_key = %q\nlog_budget_mib = 64\n",
		bound(h.Listen), bound(h.API), certificateFile, certificateKeyFile)
	if err := o.write(filepath.Join(h.folder(), "config.toml"), config); err != nil {
		return err
	}
	for _, name := range []string{certificateFile, certificateKeyFile} {
		if err := os.Link(filepath.Join(o.dir, name), filepath.Join(o.dir, h.folder(), name)); err != nil {
			return err
		}
	}
	for i := range h.Agents {
		if h.Agents[i].Credential, err = o.run("credential", h.Agents[i].Name, "--dir", h.folder()); err != nil {
			return err
		}
	}
	h.Viewer, err = o.run("credential", "--viewer", "--dir", h.folder())
	return err
}

func (s *Site) topology() string {
	var csv strings.Builder
	csv.WriteString("a,b\n")
	for i, h := range s.Hosts {
		for _, n := range h.Neighbours {
			if i < n {
				fmt.Fprintf(&csv, "%s,%s\n", h.Name, s.Hosts[n].Name)
			}
		}
	}
	return csv.String()
}

func (s *Site) inventory() string {
	var csv strings.Builder
	csv.WriteString("agent,host,authority,role,period,deadline,win_share\n")
	seated := map[int]bool{}
	for _, a := range s.Authorities {
		for _, v := range a.Voters {
			seated[v] = true
			for n, agent := range s.Hosts[v].Agents {
				role := "voter"
				if n == 0 && slices.Contains(a.Proposers, v) {
					role = "both"
				}
				fmt.Fprintf(&csv, "%s,%s,%s,%s,%s,%s,%d%%\n", agent.Name, s.Hosts[v].Name, a.Name, role, a.Period, a.Deadline, a.WinPercent)
			}
		}
	}
	for i, h := range s.Hosts {
		for _, agent := range h.Agents {
			if !seated[i] {
				fmt.Fprintf(&csv, "%s,%s,,,,,\n", agent.Name, h.Name)
			}
		}
	}
	return csv.String()
}
