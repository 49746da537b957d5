package mqtt

import (
	"encoding/json"
	"errors"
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
	if retained && at.TimeKey == "" {
		return field.Sample{Err: errors.New("the broker has only a retained value, of unknown age")}
	}
	sample := field.Sample{Taken: now}
	if at.Key == "" {
		sample.Value, sample.Err = number(string(payload))
		return sample
	}
	var object map[string]json.RawMessage
	if err := json.Unmarshal(payload, &object); err != nil {
		return field.Sample{Err: fmt.Errorf("%.40q is no JSON object", payload)}
	}
	sample.Value, sample.Err = number(string(object[at.Key]))
	if sample.Err != nil {
		return field.Sample{Err: fmt.Errorf("field %q: %w", at.Key, sample.Err)}
	}
	if at.TimeKey != "" {
		taken, err := moment(string(object[at.TimeKey]))
		// From here on the age runs by the monotonic clock.
		sample.Taken, sample.Err = now.Add(taken.Sub(now)), err
	}
	return sample
}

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
