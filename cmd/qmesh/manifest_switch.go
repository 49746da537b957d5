package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/enrol"
)

// switchFlags has a draft get the switch of releases that the flags ask for, if any.
func switchFlags(command *cobra.Command, wanted *enrol.Wanted) {
	flags := command.Flags()
	from := flags.String("switch-from", "", "the .release `file` of the release that hosts run now")
	to := flags.String("switch-to", "", "the .release `file` of the staged one that they are to run; the same file calls a switch off")
	at := flags.String("switch-at", "", "the `time` at which all hosts switch, such as 2030-05-01T02:00:00+02:00, or \"now\"")
	flags.BoolVar(&wanted.Final, "final", false, "hosts, gateways and verifiers all run the new release and stay on it, so it may use formats that the one before cannot read")
	command.MarkFlagsRequiredTogether("switch-from", "switch-to", "switch-at")
	command.MarkFlagsMutuallyExclusive("switch-to", "final")
	wanted.Switch = func(s *manifest.Switch) (err error) {
		when := time.Now()
		switch {
		case !flags.Changed("switch-to"):
			return nil
		case *at != "now":
			if when, err = time.Parse(time.RFC3339, *at); err != nil {
				return fmt.Errorf("--switch-at %q: give a time with its zone, such as %s, or \"now\"", *at, time.Now().Add(time.Hour).Format(time.RFC3339))
			}
			if when.Before(time.Now()) {
				remarker(command)("the time of the switch has passed, so hosts will switch as soon as the manifest is published")
			}
		}
		return enrol.SetSwitch(s, *from, *to, when)
	}
}
