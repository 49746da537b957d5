// Package e2e tests the product from outside: real processes, the commands, and the API.
package e2e

import (
	"testing"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
)

func TestMain(m *testing.M) { harness.Main(m, "TestPersonAtAShellVotesExportsAndVerifies") }

// square is four hosts in which any one may be lost. a, c and b may open rounds, in that order.
const square = "a-b b-c c-d d-a a-c"

var fourHosts = []string{"a", "b", "c", "d"}
