package site

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	// ArchiveFolder holds the archive of Pruned.
	ArchiveFolder = "archive"
	// nextEnrolments holds the enrolments of hosts' next keys until a manifest is to name them.
	nextEnrolments = "office/next"
)

// Office runs the operator's commands in the site's folder.
type Office struct{ qmesh, dir string }

// NewOffice returns the office of the site in dir, with the programs in bin.
func NewOffice(bin, dir string) (Office, error) {
	qmesh, err := filepath.Abs(filepath.Join(bin, "qmesh"))
	return Office{qmesh, dir}, err
}

func (o Office) run(args ...string) (string, error) {
	return o.output(exec.Command(o.qmesh, args...))
}

// runAt runs a command against a host's API, as its operator.
func (o Office) runAt(ctx context.Context, h *Host, args ...string) error {
	command := exec.CommandContext(ctx, o.qmesh, append(args, "--api", h.API, "--ca", certificateFile)...)
	command.Env = append(os.Environ(), "QMESH_CREDENTIAL="+h.Operator)
	_, err := o.output(command)
	return err
}

func (o Office) output(command *exec.Cmd) (string, error) {
	var complaint strings.Builder
	command.Dir, command.Stderr = o.dir, &complaint
	out, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("qmesh %s: %w: %s%s", strings.Join(command.Args[1:], " "), err, out, complaint.String())
	}
	return strings.TrimSpace(string(out)), nil
}

func (o Office) write(name, text string) error {
	return os.WriteFile(filepath.Join(o.dir, name), []byte(text), 0o600)
}

func draftFile(manifest uint64) string { return fmt.Sprint(manifest, ".manifest") }

// approve drafts a manifest from the office's files, signs it and keeps it.
func (o Office) approve(manifest uint64, flags ...string) error {
	file := draftFile(manifest)
	for _, args := range [][]string{
		append([]string{"manifest", "draft", file, "--dir", "office"}, flags...),
		{"manifest", "sign", file, "--dir", "office", "--key", "operator.key"},
		{"manifest", "install", file, "--dir", "office"},
	} {
		if _, err := o.run(args...); err != nil {
			return err
		}
	}
	return nil
}

// Sign makes the manifest for one of the site's changes. They must be made in order, and once.
func (o Office) Sign(s *Site, manifest uint64) error {
	c := s.Changes[manifest-2]
	flags := []string{"--note", c.Note, "--offline"}
	for _, host := range c.Revoke {
		flags = append(flags, "--revoke", s.Hosts[host].Name)
	}
	for _, host := range c.Rotate {
		name := s.Hosts[host].Name + ".enrolment"
		if err := os.Rename(filepath.Join(o.dir, nextEnrolments, name), filepath.Join(o.dir, "office", "enrolments", name)); err != nil {
			return err
		}
	}
	if err := o.write("office/inventory.csv", s.inventory(manifest)); err != nil {
		return err
	}
	return o.approve(manifest, flags...)
}

// Publish gives a signed manifest to a running host. It waits for no handover, since queues of those are to be checked too.
func (o Office) Publish(ctx context.Context, h *Host, manifest uint64) error {
	return o.runAt(ctx, h, "manifest", "publish", draftFile(manifest), "--anyway")
}

// Archive adds to the archive of Pruned, through a host.
func (o Office) Archive(ctx context.Context, h *Host) error {
	return o.runAt(ctx, h, "archive", ArchiveFolder, "--authority", Pruned)
}

// Prune shows a host the archive.
func (o Office) Prune(ctx context.Context, h *Host) error {
	return o.runAt(ctx, h, "prune", ArchiveFolder, "--keep", Keep.String())
}

// Path returns where a file or folder of the office is.
func (o Office) Path(name string) string { return filepath.Join(o.dir, name) }
