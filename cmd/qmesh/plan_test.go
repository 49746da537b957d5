package main

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestPlanRefusesMessagesThatCannotFitWhenCalmAndNamesTheBusiestLink(t *testing.T) {
	dir := t.TempDir()
	links, agents := filepath.Join(dir, "links.csv"), filepath.Join(dir, "agents.csv")
	if err := errors.Join(
		os.WriteFile(links, []byte("a,b\na,b\nb,c\nc,a\nc,spur\n"), 0o600),
		os.WriteFile(agents, []byte("agent,host,authority,role\na1,a,north,both\nb1,b,north,voter\nc1,c,north,voter\n"), 0o600),
	); err != nil {
		t.Fatal(err)
	}
	// No flood enters the spur, but all of its messages cross its one link.
	for _, c := range []struct {
		messages, says string
		refused        bool
	}{
		{"200", `the busiest, c - spur +20 kbit/s +20.1 Mbit/s`, true},
		{"30", `link c - spur has 2.0 Mbit/s, and the messages alone need 3.0 Mbit/s`, true},
		{"10", `4 links and 0 hosts were checked, and can carry`, false},
	} {
		var out strings.Builder
		command := newPlanCommand()
		command.SetOut(&out)
		command.SetErr(&out)
		command.SetArgs([]string{links, agents, "--rate", "2Mbit", "--messages", c.messages, "--message-bytes", "10000"})
		if err := command.Execute(); errors.Is(err, exitCode(1)) != c.refused || !regexp.MustCompile(c.says).MatchString(out.String()) {
			t.Errorf("%s messages: %v, want %q in\n%s", c.messages, err, c.says, &out)
		}
	}
}
