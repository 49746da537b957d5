package mailbox_test

import (
	"strings"
	"testing"
	"time"
)

func TestDamagedRowOfTheInboxLosesNothingAndKeepsTheOrder(t *testing.T) {
	for damaged := range 5 {
		for _, away := range []time.Duration{0, 5 * time.Second} {
			mesh := newCrowd()
			a, k := mesh.Host("a"), &keeper{host: mesh.Host("c")}
			for i, text := range strings.Fields("m1 m2 m3 m4 m5") {
				mustPost(t, a, toHere(uint64(1+i%2)), uint64(1+i/2), text)
				mesh.Run(time.Second)
			}
			postBrief(t, a, toHere(1), 4, "expires")
			mesh.Run(5 * time.Second)
			var rows [][]byte
			k.host.Disk.Scan("mail-in", nil, func(key, _ []byte) bool {
				rows = append(rows, key)
				return true
			})
			k.host.Disk.Put("mail-in", rows[damaged], []byte{0xff})
			mesh.Partition(a.ID)
			restart(k.host, k.host.Disk.Copy())
			k.pollFor(mesh, away)
			mesh.Heal()
			k.pollFor(mesh, 10*time.Second)
			if got := strings.ReplaceAll(strings.Join(k.story, " "), "?", ""); got != "m1 m2 m3 m4 m5 gap" {
				t.Errorf("with row %d damaged and the sender away for %v, the agent got %s", damaged, away, got)
			}
		}
	}
}
