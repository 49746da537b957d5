package api

import (
	"context"
	"net/http"
	"slices"
	"time"
)

// A frozen agent keeps its connection, and is as quiet as an idle one. But every client of HTTP/2 answers a ping, unless it is frozen.
// A poll must be made again within maxWait. Only a stream of HTTP/1, or through a proxy, gives no sign at all.

const (
	// A connection is pinged once it has been quiet for pingAfter. It is not closed for lack of an answer, since its agent may only be paused.
	pingAfter, pingPatience = 10 * time.Second, 100 * 365 * 24 * time.Hour
	// listenEvery is how often the watch is told which agents listen.
	listenEvery = 5 * time.Second
)

func (f *feed) keepNotingListeners() {
	f.node.Env.After(listenEvery, f.keepNotingListeners)
	for _, followers := range f.follows {
		for who := range followers {
			f.noteListener(who)
		}
	}
}

// noteListener tells the watch of an agent that follows motions, unless its connection has fallen silent.
func (f *feed) noteListener(who *follower) {
	taken := who.conn.taken.Load()
	switch {
	case who.who.role != agentRole || !who.interest.GetMotions():
	case who.unchecked && who.taken > 0: // Its request was a sign.
		f.node.Watch.MayListen(who.who.agent)
	case taken != who.taken || !who.conn.pinged.Load():
		f.node.Watch.Listens(who.who.agent)
	}
	who.taken = taken
}

// beyondPings reports whether a stream is of HTTP/1, or says that it came through a proxy, which answers pings itself.
func beyondPings(ctx context.Context, header http.Header) bool {
	return !connectionOf(ctx).pinged.Load() ||
		slices.ContainsFunc([]string{"Via", "Forwarded", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-Ip"}, func(name string) bool { return header.Get(name) != "" })
}
