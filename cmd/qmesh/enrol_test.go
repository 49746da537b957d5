package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestEnrollingAgainDoesNotCallOffARotation(t *testing.T) {
	dir := t.TempDir()
	enrolled := func(flags ...string) string {
		var out strings.Builder
		command := newEnrolCommand()
		command.SetOut(&out)
		command.SetArgs(append(flags, "h", "--dir", dir, "--address", "127.0.0.1:7400", "--seats", "1", "--out", filepath.Join(dir, "h.enrolment")))
		if err := command.Execute(); err != nil {
			t.Fatal(err)
		}
		return out.String()
	}
	if first, next, again := enrolled(), enrolled("--rotate"), enrolled(); next == first || again != next {
		t.Errorf("at first %swith --rotate %sand then %s", first, next, again)
	}
}
