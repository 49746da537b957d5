package relay_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

// nearShare returns a near host's part of a full link. The far hosts all come by one link, and the near one has a link to itself.
func nearShare(t *testing.T, far int) float64 {
	edges := "near-c b-c c-d"
	for i := range far {
		edges += fmt.Sprintf(" f%d-b", i)
	}
	m, text := newMesh(t, edges), strings.Repeat("x", 1000)
	m.Link(m.id("c"), m.id("d")).BytesPerSecond = 100_000
	m.every(50*time.Millisecond, 4*time.Second, func() {
		for range 3 {
			m.send("near c d", core.ClassMessage, text)
		}
		for i := range far {
			m.send(fmt.Sprintf("f%d b c d", i), core.ClassMessage, text)
		}
	})
	near := 0.0
	for _, d := range m.at("d") {
		if d.Origin == m.id("near") {
			near++
		}
	}
	return near / float64(len(m.at("d")))
}

func TestOriginsShareAFullLinkEquallyUpToABoundForOneNeighbour(t *testing.T) {
	tooltest.Slow(t)
	for far, want := range map[int]float64{7: 1.0 / 8, 40: 1.0 / 17} {
		if share := nearShare(t, far); share < 0.8*want || share > 1.5*want {
			t.Errorf("beside %d far hosts the near one had %.3f of the link, want about %.3f", far, share, want)
		}
	}
}

func TestSmallMessagesOfManyOriginsShareTheirProofsOnAFullLink(t *testing.T) {
	const origins, size = 40, 300
	edges := "b-c c-d"
	for i := range origins {
		edges += fmt.Sprintf(" f%d-b", i)
	}
	m := newMesh(t, edges)
	link := m.Link(m.id("c"), m.id("d"))
	link.BytesPerSecond = 100_000
	random := rand.New(rand.NewPCG(1, 1))
	m.every(3*time.Millisecond, 4*time.Second, func() {
		m.send(fmt.Sprintf("f%d b c d", random.IntN(origins)), core.ClassMessage, strings.Repeat("x", size))
	})
	if each := link.Bytes / len(m.at("d")); 5*each > 8*size {
		t.Errorf("a message of %d bytes took %d of the link", size, each)
	}
}

func TestOriginThatSendsTooMuchKeepsItsShareThoughItsPacketsGoStale(t *testing.T) {
	m, text := newMesh(t, "heavy-c light-c c-d"), strings.Repeat("x", 1000)
	m.Link(m.id("c"), m.id("d")).BytesPerSecond = 40_000
	m.every(25*time.Millisecond, 20*time.Second, func() {
		m.send("heavy c d", core.ClassMessage, text+text)
		m.send("heavy c d", core.ClassMessage, text+text)
		m.send("light c d", core.ClassMessage, text)
	})
	late := 0
	for _, d := range m.at("d") {
		if d.Origin == m.id("heavy") && d.at > m.Now()-10*time.Second {
			late += len(d.Payload)
		}
	}
	if late < 120_000 {
		t.Errorf("it had %d of the link's last 400,000 bytes", late)
	}
}

func TestReceiptsWaitBehindNoneOfTheirHostsMessagesForOthers(t *testing.T) {
	m := newMesh(t, "a-b b-c c-busy c-quiet")
	m.Link(m.id("b"), m.id("c")).BytesPerSecond = 20_000
	sent := 0
	m.every(100*time.Millisecond, 8*time.Second, func() {
		m.send("a b c busy", core.ClassMessage, fmt.Sprintf("%03000d", sent))
		m.send("a b c quiet", core.ClassMessage, m.Now().String())
		sent++
	})
	m.Run(time.Second)
	for _, d := range m.at("quiet") {
		if sentAt, _ := time.ParseDuration(string(d.Payload)); sentAt > m.Now()-4*time.Second && d.at > sentAt+time.Second {
			t.Fatalf("a receipt took %v", d.at-sentAt)
		}
	}
	inOrder := slices.IsSortedFunc(m.at("busy"), func(a, b delivery) int { return bytes.Compare(a.Payload, b.Payload) })
	if len(m.at("quiet")) != sent || len(m.at("busy")) < sent/2 || !inOrder {
		t.Errorf("of %d each, %d receipts and %d messages have come; in order: %t", sent, len(m.at("quiet")), len(m.at("busy")), inOrder)
	}
}
