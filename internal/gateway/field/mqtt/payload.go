package mqtt

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

// millisecondsFrom tells the two kinds of Unix time apart: as seconds it is the year 5138, and as milliseconds 1973.
const millisecondsFrom = 1e11

// parse reads a payload: a number, or a JSON object with the number under at.Key.
func parse(at field.Address, payload []byte, retained bool, now time.Time) field.Sample {
	sample := field.Sample{Taken: now, Retained: retained}
	if at.Key == "" {
		sample.Value, sample.Err = number(string(payload))
		return sample
	}
	if json.Unmarshal(payload, new(map[string]json.RawMessage)) != nil {
		return field.Sample{Err: fmt.Errorf("%.40q is no JSON object", payload)}
	}
	value := member(payload, at.Key)
	if value == nil {
		return field.Sample{Err: fmt.Errorf("%w: the last message has no field %q", field.ErrNoNews, at.Key)}
	}
	sample.Value, sample.Err = number(string(value))
	if sample.Err != nil {
		return field.Sample{Err: fmt.Errorf("field %q: %w", at.Key, sample.Err)}
	}
	if at.TimeKey != "" {
		sample.Dated, sample.Err = moment(string(member(payload, at.TimeKey)))
		if sample.Err == nil && sample.Dated.IsZero() { // It would pass for a value that has no date, and so for a new one.
			sample.Err = fmt.Errorf("field %q holds a time that was never set", at.TimeKey)
		}
		sample.Set = sample.Err != nil && sample.Value != 0
	}
	return sample
}

// member returns the field of a JSON object that has a name, or else that lies at a path such as "ENERGY.Frequency" or "phases.0".
func member(value json.RawMessage, path string) json.RawMessage {
	fields := map[string]json.RawMessage{}
	if json.Unmarshal(value, &fields) != nil {
		var list []json.RawMessage
		_ = json.Unmarshal(value, &list) // Anything else has no fields.
		for i, item := range list {
			fields[strconv.Itoa(i)] = item
		}
	}
	first, rest, nested := strings.Cut(path, ".")
	if fields[path] != nil || !nested {
		return fields[path]
	}
	return member(fields[first], rest)
}

// encode returns a command's payload: the bare number, or JSON that lets a device refuse a late or repeated one.
func encode(c field.Command, asJSON bool) ([]byte, error) {
	if !asJSON {
		return strconv.AppendFloat(nil, c.Value, 'f', -1, 64), nil
	}
	return json.Marshal(struct {
		Value   float64 `json:"value"`
		Order   string  `json:"order,omitempty"`
		Expires string  `json:"expires"`
	}{c.Value, c.Order, stamp(c.Expires)})
}

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

func number(text string) (float64, error) {
	text = strings.Trim(text, "\" \t\r\n")
	switch strings.ToLower(text) {
	case "true":
		return 1, nil
	case "false":
		return 0, nil
	}
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return 0, fmt.Errorf("%.40q is no number", text)
	}
	return value, nil
}

func moment(text string) (time.Time, error) {
	unix, err := strconv.ParseFloat(text, 64)
	if err == nil && unix < millisecondsFrom {
		unix *= 1000
	}
	if err == nil {
		return time.UnixMilli(int64(unix)), nil
	}
	taken, err := time.Parse(time.RFC3339, strings.Trim(text, `"`))
	if err != nil {
		return taken, fmt.Errorf("the time %.40q is neither Unix time nor like 2027-01-05T12:00:00Z", text)
	}
	return taken, nil
}
