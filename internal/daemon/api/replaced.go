package api

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/longlock"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/protocol/core"
	"github.com/quarantine-mesh/qmesh/internal/protocol/node"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

const (
	// rereadGap is the least time between two readings of the key file, and rereadEvery the most.
	rereadGap   = 200 * time.Millisecond
	rereadEvery = time.Second
	// sureWait is how long a call waits for a blank host's first link.
	sureWait = 3 * time.Second
)

// replacedTable maps a seed of credentials to a copy of its replacements, so that an old key file revives none.
const replacedTable core.Table = "replaced"

// keyFile is where a server learns which credentials were replaced.
type keyFile struct {
	folder config.Folder
	secret keys.Secret
	// behind says that the loop has learned of replacements from a neighbour.
	behind atomic.Bool

	// The lock is held while the file is read.
	longlock.Mutex
	read    time.Time        // When that last began.
	inUse   *credential.Book // What the loop was last known to go by.
	stamp   []byte           // The file's, when the loop was last given it.
	failure string           // The last that was logged.
}

// heedNeighbours takes up the replacements that neighbours hand back. It runs on the loop.
func (s *Server) heedNeighbours(n *node.Node) {
	n.Escrow.Returned.Watch(func(copied []byte) {
		if fuller := s.book.WithCopy(copied); fuller != nil {
			s.goBy(n.Env, fuller)
			s.keyFile.behind.Store(true)
		}
	})
	letRead := sync.OnceFunc(func() { close(s.readable) })
	letAll := func() {
		close(s.sure)
		letRead()
	}
	if n.Escrow.Sure() {
		letAll()
	}
	n.Escrow.Answered.Watch(letAll)
	n.Escrow.Readable.Watch(letRead)
}

// openWhileUnsure are the calls that show why no neighbour answers, and the one that can give the host another. A manifest has its own signatures.
var openWhileUnsure = []string{
	qmeshv1connect.OperatorServiceStatusProcedure, qmeshv1connect.OperatorServiceReadyProcedure, qmeshv1connect.OperatorServiceCountersProcedure, "/readyz", "/metrics",
	qmeshv1connect.AdminServiceInstallManifestProcedure,
}

// agentsReads are the calls that a gateway needs for a trip. A session and a follow are checked again for what they ask.
var agentsReads = []string{
	qmeshv1connect.AgentServiceDescribeProcedure, qmeshv1connect.AgentServiceGetResultProcedure, qmeshv1connect.AgentServiceListSlotsProcedure, qmeshv1connect.AgentServiceExportProcedure,
	qmeshv1connect.AgentServicePollProcedure, qmeshv1connect.AgentServiceFollowProcedure, qmeshv1connect.AgentServiceSessionProcedure,
}

const unsureWords = "this host has booted, or its data folder is new or old or its key file has changed, so it refuses its agents and takes no credential until its neighbours have said " +
	"whether any was replaced: start them, change them with `qmesh manifest publish`, or end all its credentials with `qmesh credential --all --replace`"

func credentialConcerns(n *node.Node) []string {
	if n.Escrow.Sure() {
		return nil
	}
	words := unsureWords
	if n.Escrow.MayRead() {
		words += ". Meanwhile agents may only read rounds, so gateways still trip"
	}
	if missing := n.Escrow.Missing(); len(missing) > 0 {
		words += ". It has no answer from " + n.Env.Manifest().HostNames(missing)
	}
	return []string{words}
}

// awaitSure refuses a call while the host has a blank or restored folder and its neighbours have not answered: an old key file may have revived its credential.
func (s *Server) awaitSure(ctx context.Context, who caller, path string) error {
	enough := s.sure
	if who.role == agentRole && slices.Contains(agentsReads, path) {
		enough = s.readable
	}
	select {
	case <-enough:
		return nil
	default:
	}
	select {
	case <-enough:
		return nil
	case <-ctx.Done():
		return errGone
	case <-time.After(sureWait):
		return errUnsure()
	}
}

func errUnsure() error { return refuse(connect.CodeUnavailable, unsureWords) }

// onlyReads reports whether a follow is one that agentsReads allows.
func (who *follower) onlyReads() bool {
	return who.who.role == agentRole && !who.interest.GetMotions()
}

// takeBook goes by the key file's book and the one in use together, or at first the store's copy. It runs on the loop.
func (s *Server) takeBook(env *core.Env, inFile *credential.Book) {
	if s.book != nil {
		earlier := s.book
		s.goBy(env, inFile.With(earlier.Notes()))
		if s.escrow.Saw(inFile.Stamp); s.book.Renews(earlier) {
			s.escrow.BecomeSure()
		}
		return
	}
	seed := inFile.Seed()
	s.goBy(env, inFile.With(string(env.Disk.Get(replacedTable, seed[:]))))
}

// goBy ends all credentials but those of a book, and has the store and the neighbours keep a copy.
func (s *Server) goBy(env *core.Env, book *credential.Book) {
	if seed := book.Seed(); book.Notes() != string(env.Disk.Get(replacedTable, seed[:])) {
		env.Disk.Put(replacedTable, seed[:], []byte(book.Notes()))
	}
	if s.book != nil && !book.Equal(s.book) {
		env.Log.Info("credentials were replaced")
	}
	s.book = book
	s.escrow.Share(book.Copy())
	s.admit(env)
}

// reloadBook returns the book that the host goes by, after a reading of the key file that began during the call. It is nil before the first that works.
func (s *Server) reloadBook(ctx context.Context) *credential.Book {
	f, asked := &s.keyFile, time.Now()
	f.Lock()
	defer f.Unlock()
	if f.read.After(asked) {
		return f.inUse
	}
	time.Sleep(time.Until(f.read.Add(rereadGap)))
	f.read = time.Now()
	inFile, err := credential.Load(f.folder, f.secret)
	if err == nil && (f.behind.Swap(false) || f.inUse == nil || !inFile.Equal(f.inUse) || !bytes.Equal(inFile.Stamp, f.stamp)) {
		book, gone := onLoop(ctx, s, func(n *node.Node) (*credential.Book, error) {
			s.takeBook(n.Env, inFile)
			return s.book, nil
		})
		if gone != nil {
			f.behind.Store(true)
			return f.inUse
		}
		f.inUse, f.stamp = book, inFile.Stamp
		if lacking := book.Lacking(inFile); lacking != "" { // It has been restored from an old copy.
			err = f.folder.AddKeyNote(lacking)
		}
	}
	if err == nil {
		f.failure = ""
	} else if err.Error() != f.failure {
		f.failure = err.Error()
		s.loop.Do(func(n *node.Node) {
			n.Env.Log.Warn("cannot keep up with the replaced credentials in the key file", "error", err)
		})
	}
	return f.inUse
}

// followKeyFile ends the credentials that are replaced while a port is served, and shows commands that it has.
// It reads the file once before it returns, and goes on until ctx ends.
func (s *Server) followKeyFile(ctx context.Context) {
	use, _ := credential.BeginUse(s.keyFile.folder) // If that fails, it is tried again.
	book := s.reloadBook(ctx)
	go func() {
		var shown *credential.Book
		for {
			if use != nil && book != nil && book != shown && s.synced(ctx) && use.Show(book) == nil {
				shown = book
			}
			select {
			case <-time.After(rereadEvery):
			case <-ctx.Done():
				if use != nil {
					_ = use.End() // Nothing was written.
				}
				return
			}
			if use == nil {
				use, _ = credential.BeginUse(s.keyFile.folder)
			}
			book = s.reloadBook(ctx)
		}
	}()
}

// synced waits until the store and a neighbour have the copy, or have failed to take it, which does not keep a credential alive. It is false if ctx ends first.
func (s *Server) synced(ctx context.Context) bool {
	done, _ := await(ctx, s, func(n *node.Node, done func(bool, error)) {
		n.Env.Disk.Sync(func(error) { s.escrow.AwaitCopy(func() { done(true, nil) }) })
	})
	return done
}
