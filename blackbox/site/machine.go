package site

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

// Disk says what a host finds on its disk when it starts.
type Disk string

// The disks that a host can start from.
const (
	Intact Disk = "intact"
	Backup Disk = "backup" // intact, and a copy is kept for Old
	Old    Disk = "old"
	Empty  Disk = "empty" // only the key, the settings and the first manifest
)

// Paths names the folders of a machine.
type Paths struct {
	Bin  string // qmesh and qmesh-lab
	Site string // what Enrol wrote
	Data string // the hosts' disks
	Logs string
}

// Prepare makes the disk of a stopped host.
func (p Paths) Prepare(h *Host, disk Disk) error {
	live, backup := filepath.Join(p.Data, h.Name), filepath.Join(p.Data, h.Name+".old")
	if _, err := os.Stat(live); err == nil && h.Rotates && (disk == Old || disk == Empty) {
		return swapData(live, backup, disk)
	}
	switch disk {
	case Intact:
		return nil
	case Backup:
		return replace(backup, live)
	case Old:
		return replace(live, backup)
	case Empty:
		return replace(live, filepath.Join(p.Site, h.folder()))
	}
	return fmt.Errorf("the disk %q is not intact, backup, old or empty", disk)
}

// swapData leaves the keys and manifests alone, since the manual wants them backed up again after a rotation.
func swapData(live, backup string, disk Disk) error {
	if disk == Empty {
		return os.RemoveAll(filepath.Join(live, "data"))
	}
	return replace(filepath.Join(live, "data"), filepath.Join(backup, "data"))
}

func replace(folder, with string) error {
	if err := errors.Join(os.RemoveAll(folder), os.MkdirAll(filepath.Dir(folder), 0o700)); err != nil {
		return err
	}
	if out, err := exec.Command("cp", "-a", with, folder).CombinedOutput(); err != nil {
		return fmt.Errorf("copying %s: %w: %s", with, err, out)
	}
	return nil
}

// Log returns the name of a host's file in Paths.Logs.
func (h *Host) Log() string { return h.Name + ".log" }

// Start runs a host, or the intruder in its place. The process ends with this one.
func (p Paths) Start(h *Host) (*exec.Cmd, error) {
	folder := filepath.Join(p.Data, h.Name)
	command := exec.Command(filepath.Join(p.Bin, "qmesh"), "run", "--dir", folder)
	if !h.Honest() {
		command = exec.Command(filepath.Join(p.Bin, "qmesh-lab"), "intruder", folder, "--do", h.Attack, "--after", h.After.String())
	}
	if h.With != "" {
		command.Args = append(command.Args, "--with", h.With)
	}
	if err := os.MkdirAll(p.Logs, 0o755); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(filepath.Join(p.Logs, h.Log()), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command, errors.Join(command.Start(), log.Close())
}
