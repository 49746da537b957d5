package main

import (
	"context"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/block"
)

const (
	// pagesAhead is as many as a host lets one asker have in line.
	pagesAhead = 4
	// A path that takes over quickPage for one page may be thin, and several at once would time out on it.
	quickPage = 250 * time.Millisecond
)

// pager reads another host's log ahead, since a page spends most of its time waiting at relays.
type pager struct {
	read  func(context.Context, block.LogPosition) (block.Page, error)
	asked []*askedPage
}

type askedPage struct {
	from   block.LogPosition
	done   chan struct{}
	cancel context.CancelFunc

	page block.Page
	took time.Duration
	err  error
}

// page returns what read gives for a place. It guesses that the next pages follow it, and are as long.
func (p *pager) page(ctx context.Context, from block.LogPosition) (block.Page, error) {
	if len(p.asked) == 0 || p.asked[0].from != from {
		for _, wrong := range p.asked {
			wrong.cancel()
		}
		p.asked = nil
		p.ask(ctx, from)
	}
	got := p.asked[0]
	<-got.done
	p.asked = p.asked[1:]
	size := block.LogPosition(len(got.page.Data))
	for got.err == nil && got.took < quickPage && len(p.asked) < pagesAhead {
		next := got.page.At + size*block.LogPosition(1+len(p.asked))
		if size == 0 || next >= got.page.End {
			break
		}
		p.ask(ctx, next)
	}
	return got.page, got.err
}

func (p *pager) ask(ctx context.Context, from block.LogPosition) {
	ctx, cancel := context.WithCancel(ctx)
	a, began := &askedPage{from: from, done: make(chan struct{}), cancel: cancel}, time.Now()
	p.asked = append(p.asked, a)
	go func() {
		defer close(a.done)
		defer cancel()
		a.page, a.err = p.read(ctx, from)
		a.took = time.Since(began)
	}()
}
