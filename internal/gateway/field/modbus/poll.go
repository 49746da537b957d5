package modbus

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const (
	// One request can read this many bits, or this many registers.
	maxBits, maxRegisters = 2000, 125
	// joinAgainAfter is how long the points of a block that a device would not read at once are read apart.
	joinAgainAfter = 10 * time.Minute
)

var (
	// errEcho comes from a device that confirms a read as it would a write. It may act on one too, so such an output is not polled.
	errEcho    = fmt.Errorf("%w: the device answers a read as if it were a command", field.ErrWriteOnly)
	errOddRead = errors.New("the device's answer does not match the read")
)

// point is a register that is polled.
type point struct {
	register
	votes  bool
	report func(field.Sample)
}

// block is points of one table, in the order of their addresses and with no gap between them.
// A gap is not read across, since reading a register can clear it.
type block []point

// blocksOf joins points into as few blocks as can each be read at once.
func blocksOf(points []point) (blocks []block) {
	byPlace := func(a, b point) int { return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.address, b.address)) }
	for _, p := range slices.SortedStableFunc(slices.Values(points), byPlace) {
		if last := len(blocks) - 1; last >= 0 && blocks[last].takes(p) {
			blocks[last] = append(blocks[last], p)
		} else {
			blocks = append(blocks, block{p})
		}
	}
	return blocks
}

func (b block) takes(p point) bool {
	offset := int(p.address) - int(b[0].address)
	return p.table == b[0].table && offset <= b.count() && offset+p.words <= mostAtOnce(p.isBit())
}

func mostAtOnce(bits bool) int {
	if bits {
		return maxBits
	}
	return maxRegisters
}

// count returns how many bits or registers the block spans.
func (b block) count() (n int) {
	for _, p := range b {
		n = max(n, int(p.address-b[0].address)+p.words)
	}
	return n
}

func (b block) request() []byte {
	return pack([]byte{readFunctions[b[0].table]}, b[0].address, uint16(b.count()))
}

// values returns what a reply gives for each point.
func (b block) values(pdu []byte) (values []float64, err error) {
	size := 2 * b.count()
	if b[0].isBit() {
		size = (b.count() + 7) / 8
	}
	if request := b.request(); len(pdu) != 2+size || pdu[0] != request[0] || int(pdu[1]) != size {
		if bytes.Equal(pdu, request) {
			return nil, errEcho
		}
		return nil, fmt.Errorf("%w: % x", errOddRead, pdu)
	}
	data := pdu[2:]
	for _, p := range b {
		offset, words := int(p.address-b[0].address), make([]uint16, p.words)
		for i := range words {
			if p.isBit() {
				words[i] = uint16(data[offset/8] >> (offset % 8) & 1)
			} else {
				words[i] = binary.BigEndian.Uint16(data[2*(offset+i):])
			}
		}
		values = append(values, p.decode(words))
	}
	return values, nil
}

func (a *asker) read(ctx context.Context, b block) (values []float64, taken time.Time, err error) {
	answer, err := a.ask(ctx, a.lane, request{client: a.client, pdu: b.request()})
	if err == nil {
		values, err = b.values(answer.pdu)
	}
	return values, answer.sent, err
}

// poll reads a block for as long as goOn holds. One that the device will not give at once is read in halves,
// so that a wrong address, or a device's own limit, costs no other point its reading.
func (c *client) poll(ctx context.Context, b block, goOn func() bool) {
	a := &asker{client: c}
	if slices.ContainsFunc(b, func(p point) bool { return p.votes }) {
		a.lane = votingPolls
	}
	var silentSince time.Time
	for ctx.Err() == nil && goOn() {
		values, taken, err := a.read(ctx, b)
		// Silence is the block's fault only if the unit has answered something else between two tries.
		ignored := a.silent && !silentSince.IsZero() && c.signs.heardSince(silentSince)
		if silentSince = (time.Time{}); a.silent {
			silentSince = time.Now()
		}
		if len(b) > 1 && (ignored || declined(err)) {
			until := time.Now().Add(joinAgainAfter)
			var halves sync.WaitGroup
			for _, half := range slices.Concat(blocksOf(b[:len(b)/2]), blocksOf(b[len(b)/2:])) {
				halves.Go(func() { c.poll(ctx, half, func() bool { return time.Now().Before(until) && goOn() }) })
			}
			halves.Wait()
			silentSince = time.Time{}
			continue
		}
		b.report(values, taken, err)
		field.Sleep(ctx, c.settings.Poll.Or(defaultPoll))
	}
}

func notYet(err error) bool { return errors.Is(err, busy) || errors.Is(err, acknowledge) }

// declined reports whether a unit has answered a read, and will not give the values.
func declined(err error) bool {
	return errors.Is(err, errOddRead) || errors.Is(err, errEcho) || (err != nil && answered(err) && !notYet(err))
}

func (b block) report(values []float64, taken time.Time, err error) {
	for i, p := range b {
		switch {
		case notYet(err): // The last reading stands, until it is too old.
			p.report(field.Sample{Err: fmt.Errorf("%w: %w", field.ErrNoNews, err)})
		case err != nil:
			p.report(field.Sample{Err: err})
		case p.meansNoValue(values[i]):
			p.report(field.Sample{Value: values[i], Taken: taken, Err: fmt.Errorf("the device gives %v: %w", values[i], field.ErrNoValue)})
		default:
			p.report(field.Sample{Value: values[i], Taken: taken})
		}
	}
}
