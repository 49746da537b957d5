package site

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

const firstManifest = "office/manifests/000001.manifest"

// Enrol lays out a network and follows the operator's guide for it, with the programs in bin. It leaves
// in dir a folder for each host, with nothing under data yet, and the site for Load.
func Enrol(spec Spec, bin, dir string) (*Site, error) {
	s, err := LayOut(spec)
	if err != nil {
		return nil, err
	}
	o, err := NewOffice(bin, dir)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(filepath.Join(dir, "office", "enrolments"), 0o700), os.MkdirAll(filepath.Join(dir, nextEnrolments), 0o700)); err != nil {
		return nil, err
	}
	err = s.eachHost(func(h *Host) error {
		_, err := o.run("enrol", h.Name, "--dir", h.folder(), "--address", h.Address, "--out", "office/enrolments/"+h.Name+".enrolment")
		return err
	})
	if err != nil {
		return nil, err
	}
	s.Identity, err = o.signManifest(s)
	if err != nil {
		return nil, err
	}
	if err := o.writeCertificate(spec.Machines); err != nil {
		return nil, err
	}
	if err := s.eachHost(func(h *Host) error { return o.equip(h, spec) }); err != nil {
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
func (o Office) signManifest(s *Site) (string, error) {
	if err := errors.Join(o.write("office/topology.csv", s.topology()), o.write("office/inventory.csv", s.inventory(1))); err != nil {
		return "", err
	}
	out, err := o.run("keygen", "operator.key")
	if err != nil {
		return "", err
	}
	flags := []string{"--note", "outside check", "--operator", out}
	for _, host := range s.Archivers {
		flags = append(flags, "--archiver", s.Hosts[host].Name)
	}
	if len(s.Archivers) > 0 {
		flags = append(flags, "--archive-keep", ArchiverKeep.String())
	} else {
		flags = append(flags, "--trial")
	}
	if err := o.approve(1, flags...); err != nil {
		return "", err
	}
	out, err = o.run("manifest", "verify", firstManifest)
	if err != nil {
		return "", err
	}
	identity := regexp.MustCompile(`[0-9a-f]{64}`).FindString(out)
	if identity == "" {
		return "", fmt.Errorf("qmesh manifest verify names no network: %q", out)
	}
	return identity, nil
}

// equip gives a host its manifest and settings, and collects its credentials.
func (o Office) equip(h *Host, spec Spec) (err error) {
	if _, err := o.run("manifest", "install", firstManifest, "--dir", h.folder()); err != nil {
		return err
	}
	bound := func(address string) string {
		machine, port, _ := net.SplitHostPort(address) // LayOut joined them.
		return net.JoinHostPort(cmp.Or(spec.Bind, machine), port)
	}
	config := fmt.Sprintf("listen = %q\napi = %q\ntls_cert = %q\ntls_key = %q\nlog_budget_mib = 64\n",
		bound(h.Listen), bound(h.API), certificateFile, certificateKeyFile)
	if spec.LogLevel != "" {
		config += fmt.Sprintf("log_level = %q\n", spec.LogLevel)
	}
	if err := o.write(filepath.Join(h.folder(), "config.toml"), config); err != nil {
		return err
	}
	for _, name := range []string{certificateFile, certificateKeyFile} {
		if err := os.Link(filepath.Join(o.dir, name), filepath.Join(o.dir, h.folder(), name)); err != nil {
			return err
		}
	}
	for i := range h.Agents {
		h.Agents[i].Credential, err = o.run("credential", h.Agents[i].Name, "--dir", h.folder())
		if err != nil {
			return err
		}
	}
	if h.Rotates {
		if _, err := o.run("enrol", h.Name, "--rotate", "--dir", h.folder(), "--address", h.Address, "--out", filepath.Join(nextEnrolments, h.Name+".enrolment")); err != nil {
			return err
		}
	}
	h.Operator, err = o.run("credential", "--dir", h.folder())
	if err != nil {
		return err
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

func (s *Site) inventory(manifest uint64) string {
	var csv strings.Builder
	csv.WriteString("agent,host,authority,role,period,deadline,win_share\n")
	seated := map[int]bool{}
	for _, a := range s.Authorities {
		for _, v := range s.Under(&a, manifest).Voters {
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
