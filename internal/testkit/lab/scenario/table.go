package scenario

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/operator/topology"
)

// table is one section of a scenario. It remembers the keys that were asked for, so that
// the code that reads a section is also the only list of its keys.
type table struct {
	source *source
	name   string
	values map[string]any
	known  []string
}

// A reader turns a TOML value into a setting, or says what it wanted.
type reader[T any] func(value any) (T, error)

// get returns the key's value, or fallback if it is absent or wrong.
func get[T any](t *table, key string, fallback T, read reader[T]) T {
	t.known = append(t.known, key)
	value, ok := t.values[key]
	if !ok {
		return fallback
	}
	setting, err := read(value)
	if err != nil {
		t.fail(key, "%s: %v", show(value), err)
		return fallback
	}
	return setting
}

// need is get for a key that has no default.
func need[T any](t *table, key string, read reader[T]) T {
	if !t.has(key) {
		t.fail(key, "this key is required")
	}
	var zero T
	return get(t, key, zero, read)
}

func (t *table) has(key string) bool {
	_, ok := t.values[key]
	return ok
}

func (t *table) fail(key, format string, args ...any) {
	t.source.fail(join(t.name, key), format, args...)
}

// section returns a table inside this one, which is empty if the file has none.
func (t *table) section(key string) *table {
	return &table{source: t.source, name: key, values: get(t, key, nil, is[map[string]any]("a section, ["+key+"]"))}
}

// refuseOtherKeys reports every key that nothing has asked for.
func (t *table) refuseOtherKeys() {
	for _, key := range slices.Sorted(maps.Keys(t.values)) {
		if !slices.Contains(t.known, key) {
			t.fail(key, "unknown key; here the keys are %s", strings.Join(t.known, ", "))
		}
	}
}

func show(value any) string {
	if text, ok := value.(string); ok {
		return fmt.Sprintf("%.200q", text)
	}
	return fmt.Sprintf("%.200s", fmt.Sprint(value))
}

func is[T any](wanted string) reader[T] {
	return func(value any) (T, error) {
		typed, ok := value.(T)
		if !ok {
			return typed, errors.New("want " + wanted)
		}
		return typed, nil
	}
}

var (
	boolean = is[bool]("true or false")
	text    = is[string]("a string in quotes")
)

func whole(low, high int) reader[int] {
	return func(value any) (int, error) {
		n, err := number(float64(low), float64(high))(value)
		if err != nil || n != math.Trunc(n) {
			return 0, fmt.Errorf("want a whole number from %d to %d", low, high)
		}
		return int(n), nil
	}
}

func number(low, high float64) reader[float64] {
	return func(value any) (float64, error) {
		n, ok := value.(float64)
		if integer, isInteger := value.(int64); isInteger {
			n, ok = float64(integer), true
		}
		if !ok || math.IsNaN(n) || n < low || n > high {
			return 0, fmt.Errorf("want a number from %g to %g", low, high)
		}
		return n, nil
	}
}

func duration(low, high time.Duration) reader[time.Duration] {
	return func(value any) (time.Duration, error) {
		d, err := time.ParseDuration(strings.ReplaceAll(fmt.Sprint(value), " ", ""))
		if err != nil {
			return 0, errors.New(`want a time with a unit, such as "300ms" or "10s"`)
		}
		if d < low || d > high {
			return 0, fmt.Errorf("want a time from %v to %v", low, high)
		}
		return d, nil
	}
}

func rate(value any) (int64, error) { return topology.ParseRate(fmt.Sprint(value)) }

func loss(value any) (float64, error) { return topology.ParseLoss(fmt.Sprint(value)) }

func oneOf[T ~string](choices ...T) reader[T] {
	return func(value any) (T, error) {
		choice, _ := value.(string)
		if !slices.Contains(choices, T(choice)) {
			return "", fmt.Errorf("unknown value; want one of %q", choices)
		}
		return T(choice), nil
	}
}

func listOf[T any](read reader[T]) reader[[]T] {
	return func(value any) ([]T, error) {
		items, ok := value.([]any)
		if !ok {
			return nil, errors.New("want a list in square brackets")
		}
		list := make([]T, len(items))
		for i, item := range items {
			var err error
			list[i], err = read(item)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", show(item), err)
			}
		}
		return list, nil
	}
}

func rangeOf[T int | float64 | time.Duration](read reader[T]) reader[[2]T] {
	return func(value any) ([2]T, error) {
		list, err := listOf(read)(value)
		if err != nil {
			return [2]T{}, err
		}
		if len(list) != 2 || list[0] > list[1] {
			return [2]T{}, errors.New("want two values, the lower first")
		}
		return [2]T(list), nil
	}
}
