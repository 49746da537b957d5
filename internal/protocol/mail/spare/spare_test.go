package spare

import (
	"bytes"
	"testing"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestCopiesOfAnySizeAreRightAndTakeLittleMoreRoom(t *testing.T) {
	tooltest.Slow(t)
	var b Buffers
	for size := range 2 << mostBits {
		data := bytes.Repeat([]byte{byte(size)}, size)
		first, second := b.Clone(data), b.Clone(make([]byte, size))
		if !bytes.Equal(first, data) || cap(first) > max(size*5/4+1, 1<<leastBits) && size <= 1<<mostBits {
			t.Fatalf("%d bytes were copied wrongly, or into %d", size, cap(first))
		}
		b.Keep(first)
		b.Keep(second)
	}
}

func TestSteadyUseAllocatesNothingAndABurstIsNotKept(t *testing.T) {
	var b Buffers
	data := make([]byte, 700)
	if allocations := testing.AllocsPerRun(100, func() { b.Keep(b.Clone(data)) }); allocations > 0 {
		t.Errorf("%v allocations a use", allocations)
	}
	for range 2 * maxBytes / 1024 {
		b.Keep(make([]byte, 1024))
	}
	if b.bytes > maxBytes {
		t.Errorf("%d bytes are kept", b.bytes)
	}
}
