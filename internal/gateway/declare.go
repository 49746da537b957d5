package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/switchgear"
)

const defaultConfirmWithin = 2 * time.Second

// What a table may say in place of a point. Only the converter writes the last two.
const (
	NothingShows = "none"
	OwnCoil      = "coil"
	OwnOutput    = "output"
	Undeclared   = "unknown"
	UnprovedCoil = "unproved coil"
)

// GuessedTrip is a key of a position that only the converter writes.
const GuessedTrip = "guessed"

type breakerConfig struct {
	Device string         `toml:"device"`
	Trip   *commandConfig `toml:"trip"`
	Close  *commandConfig `toml:"close"`
	// Position is a word, or a table with point, open and closed.
	Position      any            `toml:"position"`
	Lockout       string         `toml:"lockout"`
	Operations    string         `toml:"operations"`
	Load          string         `toml:"load"`
	ConfirmWithin field.Duration `toml:"confirm_within"`
	// Undecided holds what the converter leaves to the operator. A check fails until it is removed.
	Undecided []string `toml:"undecided"`
}

type commandConfig struct {
	place
	Value *float64 `toml:"value"`
}

type levelConfig struct {
	place
	Scale         *float64       `toml:"scale"`
	ReadBack      string         `toml:"read_back"`
	Sheds         string         `toml:"sheds"`
	Lockout       string         `toml:"lockout"`
	ConfirmWithin field.Duration `toml:"confirm_within"`
}

func (g *Gateway) newOutput(name, lockout string, within field.Duration) (o *output, err error) {
	if name == "" || g.outputNamed(name) != nil {
		return nil, errors.New("name: each breaker and level needs one of its own")
	}
	o = &output{name: name, scale: 1, sign: 1, wake: make(chan struct{}, 1), abort: func() {}, read: field.Sample{Err: errUnread}}
	o.Within, o.Top = within.Or(defaultConfirmWithin), switchgear.Open
	g.outputs = append(g.outputs, o)
	o.lockout, err = g.optionalPoint("lockout", lockout)
	return o, err
}

func (g *Gateway) outputNamed(name string) *output {
	if at := slices.IndexFunc(g.outputs, func(o *output) bool { return o.name == name }); at >= 0 {
		return g.outputs[at]
	}
	return nil
}

func (g *Gateway) optionalPoint(key, name string) (*point, error) {
	if name == "" {
		return nil, nil
	}
	return lookUp(key, name, g.points)
}

func (g *Gateway) commandAt(table string, p place) (*command, error) {
	out, err := g.claim(table, p)
	if err == nil && out.Volatile {
		err = errors.New("device: it forgets its values when the gateway restarts, so it can show health but cannot carry orders")
	}
	return &command{Output: out, device: p.Device}, err
}

func (g *Gateway) addBreaker(name string, c breakerConfig) error {
	o, err := g.newOutput(name, c.Lockout, c.ConfirmWithin)
	if err != nil {
		return err
	}
	if c.Trip == nil && c.Close == nil {
		return errors.New(`trip: give its command, such as { at = "coil 20", value = 1 }`)
	}
	for key, given := range map[string]*commandConfig{"trip": c.Trip, "close": c.Close} {
		if given != nil && (given.Value == nil || !finite(*given.Value)) {
			return errors.New(key + ".value: give the number to write")
		} else if given != nil {
			given.Device = cmp.Or(given.Device, c.Device)
		}
	}
	if o.raise, err = g.breakerCommand(o, c.Trip); err != nil {
		return under("trip.", err)
	}
	if o.lower, err = g.breakerCommand(o, c.Close); err != nil {
		return under("close.", err)
	}
	first := o.commands()[0]
	o.Relayed, o.TripOnly, o.CloseOnly = first.Relayed, true, o.raise == nil
	if o.raise != nil && o.lower != nil {
		o.Apart = o.raise.Cells[0] != o.lower.Cells[0]
		o.Toggles = !o.Apart && o.raise.held() == o.lower.held()
	}
	if o.Counted = c.Operations != "" && (!strings.EqualFold(c.Operations, NothingShows) || g.points[c.Operations] != nil); o.Counted {
		if o.operations, err = lookUp("operations", c.Operations, g.points); err != nil {
			return err
		}
	}
	if o.load, err = g.optionalPoint("load", c.Load); err != nil {
		return err
	}
	return under("position: ", g.addPosition(o, c.Position))
}

// breakerCommand lets a breaker's close share the point of its trip.
func (g *Gateway) breakerCommand(o *output, c *commandConfig) (made *command, err error) {
	if c == nil {
		return nil, nil
	}
	if out, err := g.outputAt(c.place); err == nil && o.raise != nil && o.raise.device == c.Device && slices.Equal(out.Cells, o.raise.Cells) {
		made = &command{Output: out, device: c.Device}
	} else if made, err = g.commandAt("breaker."+o.name, c.place); err != nil {
		return nil, err
	}
	made.value = *c.Value
	_, err = made.Held(made.value)
	return made, under("value: ", err)
}

func (g *Gateway) addPosition(o *output, given any) error {
	if table, is := given.(map[string]any); is {
		return g.addContact(o, table)
	}
	word, _ := given.(string)
	switch word = strings.ToLower(word); word {
	case Undeclared, UnprovedCoil:
		o.Once = true
		o.needs = append(o.needs, `position: name its status contact. Or say "coil" if its trip coil is latched, or "none" if a second trip is harmless`)
	case OwnCoil, NothingShows:
	default:
		return errors.New(`give its status contact, such as { point = "feeder7_state", open = 1, closed = 0 }, or "coil", or "none"`)
	}
	if word == OwnCoil || word == UnprovedCoil {
		if o.raise == nil || o.raise.Read == nil {
			return errors.New("it has no trip coil that can be read")
		}
		tripped := o.raise.held()
		o.Sense, o.readsItself = switchgear.Coil, true
		o.levelOf = func(value float64) (float64, bool) { return flag(value == tripped), true }
	}
	return nil
}

func (g *Gateway) addContact(o *output, table map[string]any) (err error) {
	values, name := map[string]float64{}, ""
	for key, given := range table {
		value, isNumber := numberIn(given)
		switch key = strings.ToLower(key); {
		case key == "point":
			name = fmt.Sprint(given)
		case key == GuessedTrip && given == true:
			o.Once = true
			o.needs = append(o.needs, "position: its trip is only guessed to be one, and so goes once in an event. Give its old row closes = false, or remove the key guessed")
		case (key == "open" || key == "closed") && isNumber:
			values[key] = value
		default:
			return fmt.Errorf("%s: the keys are point, and the numbers open and closed", key)
		}
	}
	open, hasOpen := values["open"]
	closed, hasClosed := values["closed"]
	if (!hasOpen && o.raise != nil) || (!hasClosed && o.lower != nil) || (hasOpen && hasClosed && open == closed) {
		return errors.New("open and closed must give the two values that its point reads")
	}
	// A breaker with one command needs only the value which that brings.
	o.levelOf = func(value float64) (float64, bool) {
		isOpen, isClosed := hasOpen && value == open, hasClosed && value == closed
		return flag(isOpen || (!hasOpen && !isClosed)), isOpen || isClosed || !hasOpen || !hasClosed
	}
	o.Sense = switchgear.Contact
	if o.position, err = lookUp("point", name, g.points); err != nil {
		return err
	}
	o.position.named = slices.AppendSeq(o.position.named, maps.Values(values))
	for _, value := range values {
		if value != 0 && value != 1 && bitAddress.MatchString(o.position.place.At) {
			return g.tolerate(o.table(), fmt.Errorf("position: %w: %q reads only 0 or 1, and never %v. A double point reads 0 for open and 1 for closed", field.ErrUnsound, o.position.place.At, value))
		}
	}
	return nil
}

// bitAddress is that of a point with two states, in DNP3 or Modbus.
var bitAddress = regexp.MustCompile(`(?i)^\s*(binary|double|output|coil|discrete)\s+\d+\s*$`)

func numberIn(given any) (float64, bool) {
	if whole, is := given.(int64); is {
		return float64(whole), true
	}
	value, is := given.(float64)
	return value, is && finite(value)
}

// doubtAddresses finds the devices that can never be reached. The others still shed, so only a check fails.
func (g *Gateway) doubtAddresses() error {
	return each("device", g.config.Devices, func(name string, given field.Settings) error {
		if strings.EqualFold(given.Protocol, "mqtt") { // Its address is a URL, which has been parsed.
			return nil
		}
		return g.tolerate("device."+name, field.CheckHost(strings.TrimPrefix(given.Address, "tcp://")))
	})
}

// doubtContacts finds the positions that read a point which the gateway writes. It comes after all outputs have been claimed.
func (g *Gateway) doubtContacts() {
	for _, o := range g.outputs {
		if o.Level || o.position == nil {
			continue
		}
		at := o.position.place
		at.Key, at.TimeKey = "", ""
		out, err := g.outputAt(at)
		if err == nil && slices.ContainsFunc(out.AllCells(), func(cell string) bool { return g.owners.of[cell] != owner{} }) {
			o.Sense = switchgear.Coil
		}
	}
}

// doubtRestores finds the breakers that a restore names, and can never close.
// It comes last, and so also asks for all that is undecided.
func (g *Gateway) doubtRestores() {
	for _, o := range g.outputs {
		shed := g.questions[o.subject]
		names := func(q *question) bool {
			return slices.ContainsFunc(q.switches, func(row *switching) bool { return row.output == o })
		}
		switch {
		case o.Level || shed == nil || shed.reserve:
		case !slices.ContainsFunc(shed.restoredBy, names):
		case !names(shed):
			o.needs = append(o.needs, "trip: no shed of this gateway opens it, so no restore closes it. Give one breaker both commands")
		}
		for _, doubt := range g.config.Breakers[o.name].Undecided {
			o.needToShed(doubt + ". Once that is settled in a converted file, remove the key undecided")
		}
	}
}

func (g *Gateway) addLevel(name string, c levelConfig) error {
	o, err := g.newOutput(name, c.Lockout, c.ConfirmWithin)
	if err != nil {
		return err
	}
	if o.scale, err = scaleOf(c.Scale); err != nil {
		return err
	}
	if o.raise, err = g.commandAt("level."+name, c.place); err != nil {
		return err
	}
	o.lower, o.Level, o.Relayed = o.raise, true, o.raise.Relayed
	switch strings.ToLower(c.Sheds) {
	case "up":
	case "down":
		o.sign = -1
	case Undeclared:
		o.Unsigned = true
		o.needToShed(`sheds: say "up" or "down". Until then only operators' orders write it`)
	default:
		return errors.New(`sheds: say "up" if a higher value sheds more, or "down"`)
	}
	o.Sense, o.levelOf = switchgear.Contact, func(value float64) (float64, bool) { return value*o.sign + 0, true }
	switch c.ReadBack {
	case Undeclared:
		o.Sense = switchgear.Blind
		o.needs = append(o.needs, "read_back: name a point that shows it")
	case OwnOutput:
		if o.readsItself = true; o.raise.Read == nil {
			return errors.New("read_back: this protocol cannot read an output, so name a point")
		}
	case "":
		return errors.New(`read_back: name a point that shows it, or say "output" to read the register itself`)
	default:
		o.position, err = lookUp("read_back", c.ReadBack, g.points)
	}
	return err
}

// Needs lists what the file must add to declare its equipment, each with its key. The gateway runs without.
func (g *Gateway) Needs() []string {
	needs := slices.Clone(g.needs)
	for _, o := range g.outputs {
		for _, need := range o.needs {
			needs = append(needs, o.table()+"."+need)
		}
	}
	return needs
}

// needToShed notes a setting for want of which gateways' proposals are held back.
func (o *output) needToShed(need string) {
	o.needs, o.unshed = append(o.needs, need), errors.Join(o.unshed, errors.New(o.table()+"."+need))
}

func (o *output) table() string {
	if o.Level {
		return "level." + o.name
	}
	return "breaker." + o.name
}
