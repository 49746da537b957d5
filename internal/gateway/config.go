package gateway

import (
	_ "embed"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarantine-mesh/qmesh/internal/daemon/endpoint"
	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field/dnp3"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field/modbus"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field/mqtt"
)

// Example is a configuration that explains every key.
//
//go:embed gateway.toml
var Example []byte

// protocols returns what makes one gateway's devices from their settings, without touching the network.
func protocols() map[string]func(field.Settings) (field.Device, error) {
	return map[string]func(field.Settings) (field.Device, error){
		"dnp3":          new(dnp3.Masters).New,
		"modbus":        new(modbus.Clients).New,
		"modbus-server": modbus.NewServer,
		"mqtt":          mqtt.New,
	}
}

type table = map[string]any

// config is the file as it is written.
type config struct {
	Mesh      meshConfig                `toml:"mesh"`
	Devices   map[string]field.Settings `toml:"device"`
	Points    map[string]pointConfig    `toml:"point"`
	Breakers  map[string]breakerConfig  `toml:"breaker"`
	Levels    map[string]levelConfig    `toml:"level"`
	Questions map[string]questionConfig `toml:"question"`
	Health    map[string]place          `toml:"health"`
	Metrics   struct {
		Address string `toml:"address"`
	} `toml:"metrics"`
}

type meshConfig struct {
	API                  string   `toml:"api"`
	CredentialFile       string   `toml:"credential_file"`
	ViewerCredentialFile string   `toml:"viewer_credential_file"`
	Network              string   `toml:"network"`
	Authority            string   `toml:"authority"`
	OtherAuthorities     []string `toml:"other_authorities"`
	VotesOnly            []string `toml:"votes_only"`
	Operators            []string `toml:"operators"`
	Closer               string   `toml:"closer"`
	ReliesOnVoters       bool     `toml:"relies_on_voters"`
	WatchOnly            bool     `toml:"watch_only"`
	ReportTo             []string `toml:"report_to"`
	State                string   `toml:"state"`
	// Standby is what a file of version 6 has in place of Closer.
	Standby bool `toml:"standby"`
}

// obeyed names the authorities whose orders count.
func (c meshConfig) obeyed() []string { return append([]string{c.Authority}, c.OtherAuthorities...) }

func (c meshConfig) onlyVotesIn(authority string) bool {
	return slices.Contains(c.VotesOnly, authority)
}

// place is a point on a device.
type place struct {
	Device string `toml:"device"`
	field.Address
}

type pointConfig struct {
	place
	Scale  *float64       `toml:"scale"`
	Valid  []float64      `toml:"valid"`
	MaxAge field.Duration `toml:"max_age"`
}

type questionConfig struct {
	Point      string         `toml:"point"`
	Options    []string       `toml:"options"`
	Amounts    []float64      `toml:"amounts"`
	Vote       []voteConfig   `toml:"vote"`
	Otherwise  any            `toml:"otherwise"`
	ValidFor   field.Duration `toml:"valid_for"`
	Propose    *proposeConfig `toml:"propose"`
	LowerBound *bool          `toml:"lower_bound"`
	Reserve    bool           `toml:"reserve"`
	Local      *bool          `toml:"local"`
	Restores   string         `toml:"restores"`
	ByHand     bool           `toml:"by_hand"`
	Open       []rowConfig    `toml:"open"`
	Close      []rowConfig    `toml:"close"`
	Set        []rowConfig    `toml:"set"`
	// Write is of releases up to version 4. Only the converter reads it.
	Write []table `toml:"write"`
}

type voteConfig struct {
	condition
	Choose any `toml:"choose"`
}

type proposeConfig struct {
	condition
	For         field.Duration `toml:"for"`
	Retry       field.Duration `toml:"retry"`
	ClearFor    field.Duration `toml:"clear_for"`
	RepeatAfter field.Duration `toml:"repeat_after"`
	Urgent      bool           `toml:"urgent"`
}

// readConfig also makes the file's paths start at its folder.
func readConfig(path string, text []byte) (c config, err error) {
	if err := settings.Decode(path, text, &c); err != nil {
		return c, err
	}
	resolve := func(names ...*string) {
		for _, name := range names {
			*name = settings.Beside(path, *name)
		}
	}
	resolve(&c.Mesh.CredentialFile, &c.Mesh.ViewerCredentialFile, &c.Mesh.State)
	if api := endpoint.Parse(c.Mesh.API); api.Network == "unix" && api.Address != "" {
		resolve(&api.Address)
		c.Mesh.API = api.String()
	}
	for name, device := range c.Devices {
		resolve(&device.PasswordFile, &device.CAFile, &device.CertFile, &device.KeyFile)
		c.Devices[name] = device
	}
	return c, nil
}

// each builds the tables of one kind in the order of their names, and puts its key before every error.
func each[T any](kind string, tables map[string]T, build func(name string, table T) error) (err error) {
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		err = errors.Join(err, under(kind+"."+name+".", build(name, tables[name])))
	}
	return err
}

// under puts a prefix before each line of an error.
func under(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return errors.New(prefix + strings.ReplaceAll(err.Error(), "\n", "\n"+prefix))
}

// lookUp returns what a key refers to by name.
func lookUp[T any](key, name string, in map[string]T) (T, error) {
	found, ok := in[name]
	if !ok {
		return found, fmt.Errorf("%s: %q is not one of %q", key, name, slices.Sorted(maps.Keys(in)))
	}
	return found, nil
}
