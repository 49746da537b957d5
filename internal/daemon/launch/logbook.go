package launch

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/disk"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/upgrade"
)

// diskWait is the longest that a start waits for the record's file. A host switches on a full or hung disk too.
const diskWait = 2 * time.Second

// openWait is longer, since a launcher that has read nothing runs its own release.
const openWait = 30 * time.Second

// page is the file. It names the machine's run, so that power cuts are not held against a build.
type page struct {
	upgrade.Record
	Boot string
}

// readPage returns the zero value if the file is lost or damaged.
func readPage(folder config.Folder) (last page) {
	if file, err := os.ReadFile(folder.ReleaseFile()); err != nil || json.Unmarshal(file, &last) != nil {
		return page{}
	}
	return last
}

// LastRecord returns what a host's launcher has last noted, if anything.
func LastRecord(folder config.Folder) upgrade.Record { return readPage(folder).Record }

// logbook holds the record in memory, and its file follows.
type logbook struct {
	folder config.Folder
	log    *slog.Logger
	boot   string

	mu     sync.Mutex
	record upgrade.Record

	saving sync.Mutex
	saved  []byte
}

// openLogbook goes by the newest header that holds, if the file is lost or damaged. The host reports what is wrong with its folder.
func openLogbook(folder config.Folder, log *slog.Logger) *logbook {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, a power cut counts as a death.
	record, _ := disk.Within(openWait, func() (upgrade.Record, error) {
		last := readPage(folder)
		record := last.Record
		if last.Boot != string(boot) {
			record.Starts = 0
		}
		for number, _ := folder.NewestManifest(); number > 0; number-- {
			if notice, err := folder.Shelf().Notice(keys.Standard, number); err == nil {
				record.Learn(notice)
				break
			}
		}
		return record, nil
	})
	return &logbook{folder: folder, log: log, boot: string(boot), record: record}
}

func (b *logbook) change(edit func(*upgrade.Record)) upgrade.Record {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit(&b.record)
	return b.record
}

func (b *logbook) current() upgrade.Record { return b.change(func(*upgrade.Record) {}) }

// keep does not wait.
func (b *logbook) keep(record upgrade.Record) {
	b.change(func(r *upgrade.Record) { *r = record })
	go b.save()
}

func (b *logbook) awaitSaved() {
	_, _ = disk.Within(diskWait, func() (any, error) { // It reports for itself, however late.
		b.save()
		return nil, nil
	})
}

func (b *logbook) save() {
	b.saving.Lock()
	defer b.saving.Unlock()
	record := b.current()
	file, err := json.Marshal(page{record, b.boot})
	if !record.Switch.Named() || (err == nil && bytes.Equal(file, b.saved)) {
		return
	}
	if err == nil {
		err = disk.Replace(b.folder.ReleaseFile(), file, 0o640)
	}
	if err != nil {
		b.log.Error("cannot note which release runs; after a restart, the host's neighbours will say", "error", err)
		return
	}
	b.saved = file
}
