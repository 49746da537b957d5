package mqtt

import (
	"cmp"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

func TestPayloadGivesAValueWithItsAgeOrAnError(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	plain, keyed, dated := field.Address{}, field.Address{Key: "v"}, field.Address{Key: "v", TimeKey: "t"}
	const refused = -1
	for _, c := range []struct {
		at       field.Address
		payload  string
		retained bool
		age      time.Duration
	}{
		{plain, " 1\r\n", false, 0},
		{plain, "TRUE", false, 0},
		{plain, "1", true, 0},
		{plain, "", false, refused},
		{plain, "1 Hz", false, refused},
		{keyed, `{"v": "1.0"}`, false, 0},
		{field.Address{Key: "a.v"}, `{"a": {"v": 1}}`, false, 0},
		{field.Address{Key: "a.v"}, `{"a.v": 1}`, false, 0},
		{field.Address{Key: "a.1.v", TimeKey: "b.t"}, `{"a": [{"v": 2}, {"v": 1}], "b": {"t": 1799999999}}`, false, time.Second},
		{field.Address{Key: "a.v.w"}, `{"a": {"v": 1}}`, false, refused},
		{keyed, `{"v": null}`, false, refused},
		{keyed, `{"w": 1}`, false, refused},
		{keyed, `1`, false, refused},
		{dated, `{"v": 1, "t": 1799999998.5}`, true, 1500 * time.Millisecond},
		{dated, `{"v": 1, "t": 1799999000000}`, false, 1000 * time.Second},
		{dated, `{"v": 1, "t": "2027-01-15T08:59:00+01:00"}`, true, time.Minute},
		{dated, `{"v": 1, "t": "2027-01-15 07:59:00"}`, true, refused},
		{dated, `{"v": 1, "t": "0001-01-01T00:00:00Z"}`, false, refused},
		{dated, `{"v": 1}`, false, refused},
	} {
		s := parse(c.at, []byte(c.payload), c.retained, now)
		if (s.Err != nil) != (c.age == refused) || (s.Err == nil && (s.Value != 1 || s.Retained != c.retained || now.Sub(cmp.Or(s.Dated, s.Taken)) != c.age)) {
			t.Errorf("%+v: got %+v", c, s)
		}
	}
}

func TestCommandIsNoReadingButAnAnswerWithItsPropertiesIs(t *testing.T) {
	var heard []string
	b := &broker{inputs: map[string][]subscriber{}}
	properties := &packets.Properties{User: []packets.User{{Key: "order", Value: "storm-41"}, {Key: "expires", Value: stamp(time.Now())}, {Key: "topic", Value: "breaker/set"}}}
	for _, topic := range []string{"breaker/set", "breaker/state"} {
		b.inputs[topic] = []subscriber{{report: func(field.Sample) { heard = append(heard, topic) }}}
		b.receive(&packets.Publish{Topic: topic, Payload: []byte("1"), Properties: properties}, nil)
	}
	if len(heard) != 1 || heard[0] != "breaker/state" {
		t.Errorf("it has readings of %q", heard)
	}
}

func TestValueWithNoUsableTimeStillShowsThatALockoutWasSet(t *testing.T) {
	for payload, set := range map[string]bool{`{"v": 1, "t": null}`: true, `{"v": 1}`: true, `{"v": 0, "t": null}`: false} {
		if s := parse(field.Address{Key: "v", TimeKey: "t"}, []byte(payload), false, time.Now()); s.Err == nil || s.Set != set {
			t.Errorf("%s gives %+v", payload, s)
		}
	}
}
