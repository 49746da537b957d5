package channel

import (
	"encoding/hex"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/format/wire"

	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
)

func TestPacketMatchesItsPageAndOpensUnderOneKeyOnly(t *testing.T) {
	secret, network := keys.Sum([]byte("secret")), keys.Sum([]byte("network"))
	from, to := identity{1, core.Incarnation{Number: 2, Nonce: 3}}, identity{4, core.Incarnation{Number: 5, Nonce: 6}}
	sent := packet{serial: 7, ask: askNow, epoch: 1, sent: time.Second, echoSerial: 8, echoTime: time.Millisecond, next: 9, ahead: 2, first: 10,
		segments: []segment{{data: []byte("hello")}}}
	key, err := deriveKey(secret, network, from, to)
	if err != nil {
		t.Fatal(err)
	}
	sealed := sent.seal(key, new(wire.Writer))
	page, err := os.ReadFile("../../../../spec/mail.md")
	if err != nil || !strings.Contains(string(page), hex.EncodeToString(sealed)) {
		t.Errorf("the page lacks the vector %x: %v", sealed, err)
	}
	if got, err := new(opener).open(key, sealed); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("opened %+v, %v", got, err)
	}

	fromAgain, toAgain := from, to
	fromAgain.incarnation.Nonce++
	toAgain.incarnation.Nonce++
	for _, ends := range [][2]identity{{to, from}, {fromAgain, to}, {from, toAgain}} {
		other, err := deriveKey(secret, network, ends[0], ends[1])
		if err != nil {
			t.Fatal(err)
		}
		if _, err := new(opener).open(other, sealed); err == nil {
			t.Errorf("the packet opens from %v to %v", ends[0], ends[1])
		}
	}
}
