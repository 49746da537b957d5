package dnp3

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func unhex(text string) []byte {
	return tooltest.Must(hex.DecodeString(strings.ReplaceAll(text, " ", "")))
}

var soundObjects = map[string]string{
	"01 01 00 07 09 05":                                                           "binary 7=1 binary 8=0 binary 9=1",
	"01 02 01 0001 0101 81 01":                                                    "binary 256=1 binary 257=0",
	"03 01 00 00 03 39":                                                           "double 0=0 double 1=1 double 2:indeterminate double 3:in travel",
	"03 02 00 00 01 41 81":                                                        "double 0=0 double 1=1",
	"33 01 07 01 000000000000 02 03 17 01 05 81 0a00":                             "event binary 5=1",
	"04 02 28 0100 0300 41 010203040506":                                          "event double 3=0",
	"0a 02 00 00 05 81 80 83 85 91 a1":                                            "output 0=1 output 1:off line output 2:not read since a restart output 3:lost output 4:forced output 5:chattering",
	"14 01 00 00 01 21 ffffffff 41 00000000":                                      "counter 0=4.294967295e+09 counter 1:discontinuous",
	"14 06 00 02 02 feff":                                                         "counter 2=65534",
	"1e 02 00 00 03 01 feff 21 ff7f 41 0000 09 0000":                              "analog 0=-2 analog 1:over range analog 2:inaccurate analog 3:forced",
	"1e 03 02 04000000 04000000 60ea0000":                                         "analog 4=60000",
	"1e 05 00 00 01 01 00006e42 01 0000c07f":                                      "analog 0=59.5 analog 1:not a number",
	"20 08 39 01000000 09000000 01 000000000000f83f 000000000000":                 "event analog 9=1.5",
	"6e 03 00 00 01 616263 646566 15 09 00 00 00 01000000 28 02 00 01 01 01 0800": "setpoint 1=8",
}

func TestReadings(t *testing.T) {
	for objects, want := range soundObjects {
		var got []string
		for _, r := range tooltest.Must(ParseReadings(unhex(objects))) {
			if r.Event {
				got = append(got, "event")
			}
			if _, why, doubted := strings.Cut(fmt.Sprint(r.Doubt()), " as "); doubted {
				got = append(got, fmt.Sprint(r.Point, ":", why))
			} else {
				got = append(got, fmt.Sprint(r.Point, "=", r.Value))
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s: got %q, want %q", objects, got, want)
		}
	}
}

var badObjects = map[string]string{
	"01":                         "ends within an object's header",
	"01 02 01 00":                "ends within an object's header",
	"01 02 00 00 02 81 81":       "ends within 3 objects of group 1 variation 2",
	"01 02 00 05 04":             "ends before it starts",
	"01 02 02 00000000 ffffffff": "goes past index 65535",
	"20 01 39 ffffffff":          "goes past index 65535",
	"01 02 5b 01":                "unknown qualifier 0x5b",
	"01 02 06":                   "cannot have its qualifier",
	"01 01 17 01 00 01":          "cannot have its qualifier",
}

func TestABadObjectSpoilsItsWholeFragment(t *testing.T) {
	for objects, want := range badObjects {
		readings, err := ParseReadings(unhex("01 02 00 00 00 81" + objects))
		if len(readings) > 0 || !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v and %v, want %q", objects, readings, err, want)
		}
	}
}

func TestAnUnknownObjectHidesOnlyWhatFollowsIt(t *testing.T) {
	for rest, hides := range map[string]bool{"": false, "01 02 00 01 01 81": false, "02 01 17 01 00 81": true} {
		readings, err := ParseReadings(unhex("01 02 00 00 00 81 1e 07 00 00 00 01" + rest))
		unknown, is := errors.AsType[UnknownObjectError](err)
		if len(readings) != 1 || !is || unknown.MayHideChanges() != hides || !strings.Contains(err.Error(), "unknown object: group 30 variation 7") {
			t.Errorf("before %q: got %v and %v", rest, readings, err)
		}
	}
}

var soundControls = map[string]Control{
	"0c 01 28 0100 0301 81 01 f4010000 00000000 00": {Point: Point{Output, 259}, Code: Trip, Count: 1, On: 500 * time.Millisecond},
	"0c 01 28 0100 0000 41 01 e8030000 0a000000 07": {Point: Point{Output, 0}, Code: Close, Count: 1, On: time.Second, Off: 10 * time.Millisecond, Status: 7},
	"29 01 28 0100 0200 ffffffff 00":                {Point: Point{Setpoint, 2}, Number: Int32, Value: -1},
	"29 02 28 0100 0200 1e00 00":                    {Point: Point{Setpoint, 2}, Number: Int16, Value: 30},
	"29 03 28 0100 0200 00006e42 00":                {Point: Point{Setpoint, 2}, Number: Float32, Value: 59.5},
}

func TestControls(t *testing.T) {
	for objects, c := range soundControls {
		if got, err := ParseControls(unhex(objects)); err != nil || len(got) != 1 || got[0] != c || !bytes.Equal(c.Objects(), unhex(objects)) {
			t.Errorf("%s: read as %+v, %v, and written as % x", objects, got, err, c.Objects())
		}
	}
}

func TestEveryAnswerKeepsValueAndFlags(t *testing.T) {
	for group, f := range families {
		if len(f.layouts) != len(objectBits[group]) {
			t.Fatalf("group %d has %d layouts for %d sizes", group, len(f.layouts), len(objectBits[group]))
		}
		for variation := range byte(len(f.layouts) + 1) {
			answer, _ := Type{group, variation}.Answer()
			want := Reading{Point: Point{f.kind, 3}, Value: 1, Flags: Lost, Event: f.event, Delta: answer.isDelta()}
			if got, err := ParseReadings(want.Append(AppendRange(nil, answer, 3, 3), answer)); err != nil || got[0] != want {
				t.Errorf("%v: %v, %v", answer, got, err)
			}
		}
	}
}

func TestAValueThatDoesNotFitIsOverRange(t *testing.T) {
	r := Reading{Point: Point{Analog, 0}, Value: 60000, Flags: Online}
	if got := r.Append(nil, Type{30, 2}); !bytes.Equal(got, unhex("21 ff7f")) {
		t.Fatalf("% x", got)
	}
}

// readingsBeforeUnknown counts those of the whole objects before an unknown one. Any other error leaves none.
func readingsBeforeUnknown(objects []byte, cause error) (count int) {
	if !errors.As(cause, new(UnknownObjectError)) {
		return 0
	}
	for end := range objects {
		if readings, err := ParseReadings(objects[:end]); err == nil {
			count = len(readings)
		} else if errors.As(err, new(UnknownObjectError)) {
			break
		}
	}
	return count
}

func FuzzDNP3Objects(f *testing.F) {
	for _, table := range []map[string]string{soundObjects, badObjects} {
		for objects := range table {
			f.Add(unhex("c0 81 0000" + objects))
		}
	}
	for objects := range soundControls {
		f.Add(unhex("c0 05" + objects))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		fragment, err := ParseFragment(b)
		if err != nil {
			return
		} else if !bytes.Equal(fragment.Bytes(), b) {
			t.Fatalf("it is written again as % x", fragment.Bytes())
		}
		readings, err := ParseReadings(fragment.Objects)
		if len(readings) > 8*len(b) || (err != nil && len(readings) != readingsBeforeUnknown(fragment.Objects, err)) {
			t.Fatalf("%d readings, with %v", len(readings), err)
		}
		for _, r := range readings {
			if r.Doubt() == nil && (math.IsNaN(r.Value) || (r.Kind.IsState() && r.Value != Off && r.Value != On)) {
				t.Fatalf("%+v passes as sound", r)
			}
		}
		if controls, err := ParseControls(fragment.Objects); err != nil && len(controls) > 0 {
			t.Fatalf("%v, with %v", controls, err)
		}
	})
}
