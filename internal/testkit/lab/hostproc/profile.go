package hostproc

import (
	"errors"
	"os"
	"runtime/pprof"
)

// Profiler takes one CPU profile of this process at a time, and a heap profile at the end of each.
type Profiler struct {
	prefix string
	cpu    *os.File
}

// Set ends the profile being taken, unless it has this path prefix, and starts one if prefix is not empty.
func (p *Profiler) Set(prefix string) (err error) {
	if prefix == p.prefix {
		return nil
	}
	if p.prefix != "" {
		if err := p.finish(); err != nil {
			return err
		}
	}
	p.prefix = prefix
	if prefix == "" {
		return nil
	}
	// The file gets its name when it is whole, since pprof refuses to merge a set with one that was cut short.
	p.cpu, err = os.Create(prefix + ".unfinished")
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(p.cpu)
}

func (p *Profiler) finish() error {
	pprof.StopCPUProfile()
	heap, err := os.Create(p.prefix + ".heap")
	if err != nil {
		return err
	}
	return errors.Join(pprof.WriteHeapProfile(heap), heap.Close(), p.cpu.Close(), os.Rename(p.cpu.Name(), p.prefix+".cpu"))
}
