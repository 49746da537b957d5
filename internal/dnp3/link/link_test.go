package link

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func stations() (master, outstation *Station) {
	return &Station{Local: 1, Remote: 10, IsMaster: true}, &Station{Local: 10, Remote: 1}
}

// feed gives a station all that is on a wire.
func feed(s *Station, wire []byte) (fragments [][]byte, replies []byte, faults error) {
	for r := bufio.NewReader(bytes.NewReader(wire)); ; {
		f, err := ReadFrame(r)
		if err != nil && !errors.Is(err, ErrBadFrame) {
			return fragments, replies, faults
		}
		if err == nil && s.Takes(f) {
			var fragment, reply []byte
			if fragment, reply, err = s.Receive(f); fragment != nil {
				fragments = append(fragments, fragment)
			}
			replies = append(replies, reply...)
		}
		faults = errors.Join(faults, err)
	}
}

func TestChecksumHasItsCheckValue(t *testing.T) {
	if got := checksum([]byte("123456789")); got != 0xea82 {
		t.Fatalf("%#x", got)
	}
}

func TestFragmentsOfEverySizeArriveWhole(t *testing.T) {
	master, outstation := stations()
	for _, size := range []int{1, 15, 16, 248, 249, 250, 498, 499, 2048, MaxFragmentBytes, 4000, 4000, 4000} { // The segments' numbers go round.
		sent := bytes.Repeat([]byte{5, 0x64, 7}, size)[:size]
		if got, _, err := feed(outstation, master.Send(sent)); err != nil || len(got) != 1 || !bytes.Equal(got[0], sent) {
			t.Errorf("%d bytes: %d fragments, %v", size, len(got), err)
		}
	}
}

func TestNumbersWrapRoundInNoFragmentThatIsSentButMayInOneThatComes(t *testing.T) {
	master, outstation := stations()
	segment := func(data ...byte) []byte { return master.frame(primary|unconfirmedData, data).Append(nil) }
	master.sent = sequenceMask
	if wire := master.Send(make([]byte, maxDataBytes)); !bytes.HasSuffix(wire, segment(finalSegment|1, 0)) {
		t.Errorf("it sends % x", wire)
	}
	if got, _, err := feed(outstation, slices.Concat(segment(firstSegment|sequenceMask, 'a'), segment(finalSegment, 'b'))); fmt.Sprintf("%s", got) != "[ab]" {
		t.Errorf("it takes %q, %v", got, err)
	}
}

func TestAnyFlippedBitLosesOnlyItsOwnFragment(t *testing.T) {
	master, _ := stations()
	first, second := master.Send(make([]byte, 300)), master.Send([]byte("next"))
	for bit := range 8 * len(first) {
		wire := slices.Concat(first, second)
		wire[bit/8] ^= 1 << (bit % 8)
		_, outstation := stations()
		if got, _, err := feed(outstation, wire); !errors.Is(err, ErrBadFrame) || fmt.Sprintf("%s", got) != "[next]" {
			t.Fatalf("bit %d: %q, %v", bit, got, err)
		}
	}
}

func TestBadFramesAreNamed(t *testing.T) {
	master, _ := stations()
	data := func(segment ...byte) []byte { return master.frame(primary|unconfirmedData, segment).Append(nil) }
	for want, wire := range map[string][]byte{
		"it starts with 47 45":            []byte("GET / HTTP/1.1\r\n"),
		"length of 4":                     appendChecked(nil, []byte{5, 0x64, 4, 0xc4, 10, 0, 1, 0}),
		"carries no data":                 data(),
		"segment before number 2":         slices.Concat(data(firstSegment, 1), data(finalSegment|2, 1)),
		"segment before number 7":         data(finalSegment|7, 1),
		"its fragment has more than 4096": master.Send(make([]byte, MaxFragmentBytes+1)),
	} {
		_, outstation := stations()
		if got, _, err := feed(outstation, wire); len(got) > 0 || !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	}
}

func TestRepeatedFramesAndSegmentsCountOnce(t *testing.T) {
	master, outstation := stations()
	const countValid = 0x10
	confirmed := func(count byte, text string) []byte {
		return master.frame(primary|countValid|count|confirmedData, append([]byte{firstSegment | finalSegment}, text...)).Append(nil)
	}
	head, tail := master.frame(primary|unconfirmedData, []byte{firstSegment, 'c'}).Append(nil), master.frame(primary|unconfirmedData, []byte{finalSegment | 2, 'e'}).Append(nil)
	middle := master.frame(primary|unconfirmedData, []byte{1, 'd'}).Append(nil)
	got, replies, err := feed(outstation, slices.Concat(
		confirmed(countBit, "early"), master.bare(primary|resetLink), confirmed(countBit, "a"), confirmed(countBit, "a"), confirmed(0, "b"),
		master.AskStatus(), head, middle, middle, tail, outstation.Send([]byte("its own echo"))))
	want := slices.Concat(outstation.bare(nack), bytes.Repeat(outstation.bare(ack), 4), outstation.bare(linkStatus))
	if err != nil || fmt.Sprintf("%s", got) != "[a b cde]" || !bytes.Equal(replies, want) {
		t.Fatalf("%q, % x, %v", got, replies, err)
	}
}

func FuzzDNP3Frames(f *testing.F) {
	master, _ := stations()
	f.Add(master.Send(make([]byte, 260)))
	f.Add(master.AskStatus())
	f.Fuzz(func(t *testing.T, noise []byte) {
		master, outstation := stations()
		wire := slices.Clone(noise)
		// Chance finds no checksums, so the same bytes also go in sound frames.
		for part := range bytes.SplitSeq(noise, []byte{0xff}) {
			if len(part) > 0 && len(part) <= maxDataBytes {
				wire = master.frame(part[0], part[1:]).Append(wire)
			}
		}
		const longestFrame = 292
		got, _, _ := feed(outstation, slices.Concat(wire, make([]byte, longestFrame), master.Send([]byte("last"))))
		if len(got) == 0 || string(got[len(got)-1]) != "last" {
			t.Fatalf("the station has not recovered: %q", got)
		}
	})
}
