package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quarantine-mesh/qmesh/internal/daemon/durable"
	"github.com/quarantine-mesh/qmesh/internal/dispatch/desk"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
)

const (
	saveEvery  = time.Second
	memoryFile = "desk.json"
	// Outages are in one file for each day on which some were stored.
	outageFiles = "outages-*.json"
	outageFile  = "outages-2006-01-02.json"
)

// recall gives an empty memory if the file cannot be read. The tallies and the gateways' reports then fill it.
func (p *post) recall() (memory desk.Memory) {
	data, err := os.ReadFile(filepath.Join(p.Dir, memoryFile))
	if err == nil {
		err = json.Unmarshal(data, &memory)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		p.Log.Error("the desk starts without its memory", "error", err)
		return desk.Memory{}
	}
	return memory
}

// keep saves what has changed, until ctx has ended. No step waits for it.
func (p *post) keep(ctx context.Context) {
	var stored []byte
	for ctx.Err() == nil {
		pause(ctx, saveEvery)
		err := p.save(&stored)
		p.at(func(*desk.Desk, time.Time) { p.diskTrouble = err })
	}
}

// save stores outages before the memory that has forgotten them, so a crash can repeat one and cannot lose it.
func (p *post) save(stored *[]byte) (err error) {
	p.files.Lock()
	defer p.files.Unlock()
	var memory []byte
	var ended []desk.Outage
	p.at(func(d *desk.Desk, _ time.Time) {
		ended = slices.Clone(d.Ended)
		memory, err = json.Marshal(d.Memory)
	})
	if err == nil && len(ended) > 0 {
		if err = addOutages(filepath.Join(p.Dir, p.Now().UTC().Format(outageFile)), ended); err == nil {
			p.at(func(d *desk.Desk, _ time.Time) { d.Ended = slices.Delete(d.Ended, 0, len(ended)) })
		}
	}
	if err != nil || bytes.Equal(memory, *stored) {
		return err
	}
	if err = durable.Replace(filepath.Join(p.Dir, memoryFile), memory); err == nil {
		*stored = memory
	}
	return err
}

func readOutages(path string) ([]desk.Outage, error) {
	var file qmeshv1.OutagesResponse
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(data, &file); err != nil {
		return nil, &fs.PathError{Op: "mend or move", Path: path, Err: err}
	}
	return file.GetOutages(), nil
}

func addOutages(path string, ended []desk.Outage) error {
	before, err := readOutages(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	data, err := protojson.Marshal(&qmeshv1.OutagesResponse{Outages: append(before, ended...)})
	if err != nil {
		return err
	}
	return durable.Replace(path, data)
}

// outages returns each once, from the earliest.
func (p *post) outages() (all []desk.Outage, err error) {
	p.files.Lock()
	defer p.files.Unlock()
	names, err := fs.Glob(os.DirFS(p.Dir), outageFiles)
	for _, name := range names {
		stored, readErr := readOutages(filepath.Join(p.Dir, name))
		all, err = append(all, stored...), errors.Join(err, readErr)
	}
	p.at(func(d *desk.Desk, _ time.Time) { all = slices.Concat(all, d.Ended, d.Ongoing()) })
	compare := func(a, b desk.Outage) int {
		return cmp.Or(a.GetOff().AsTime().Compare(b.GetOff().AsTime()), cmp.Compare(a.GetFeeder(), b.GetFeeder()))
	}
	slices.SortStableFunc(all, compare)
	return slices.CompactFunc(all, func(a, b desk.Outage) bool { return compare(a, b) == 0 }), err
}
