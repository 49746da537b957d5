package api_test

import (
	"errors"
	"iter"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/quarantine-mesh/qmesh/client"
	"github.com/quarantine-mesh/qmesh/internal/daemon/api"
	"github.com/quarantine-mesh/qmesh/internal/daemon/config"
	"github.com/quarantine-mesh/qmesh/internal/daemon/credential"
	"github.com/quarantine-mesh/qmesh/internal/daemon/host/hosttest"
	"github.com/quarantine-mesh/qmesh/internal/format/keys"
	"github.com/quarantine-mesh/qmesh/internal/format/manifest"
	"github.com/quarantine-mesh/qmesh/internal/operator/setup"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
	qmeshv1 "github.com/quarantine-mesh/qmesh/proto/qmesh/v1"
	"github.com/quarantine-mesh/qmesh/proto/qmesh/v1/qmeshv1connect"
)

func TestReplacedAndRetiredCredentialsStayDead(t *testing.T) {
	tooltest.Slow(t)
	t.Parallel()
	hosttest.Test(t, func(t *testing.T) {
		body := squareBody()
		body.Agents = append(body.Agents, manifest.Agent{Name: "auditor"})
		mesh, ctx := hosttest.Start(t, body), hosttest.Context(t)
		mesh.AwaitReady("a")
		folder, chain := mesh.Folder("a"), mesh.Chain
		book := func() *credential.Book { return checked(credential.Open(folder))(t) }
		var dead []string
		want := func(step string) {
			t.Helper()
			for i, token := range append([]string{book().Operator(), book().Viewer(), book().Agent(chain, 0), book().Agent(chain, 4)}, dead...) {
				status, _ := hosttest.HTTP(mesh.Socket("a"), http.MethodPost, qmeshv1connect.AgentServiceDescribeProcedure, token, "{}")
				if (status == http.StatusOK) != (i < 4) {
					t.Errorf("after %s, credential %d gets status %d", step, i, status)
				}
			}
		}
		replace := func(holder credential.Holder, ends ...string) {
			t.Helper()
			if err := credential.Replace(folder, holder); err != nil {
				t.Fatal(err)
			}
			dead = append(dead, ends...)
			want("replacing " + string(holder))
		}
		if book().Agent(chain, 4) != mesh.Secrets[0].Credential("auditor") || book().Operator() != mesh.Secrets[0].OperatorCredential() {
			t.Error("the credentials of the first release have changed")
		}

		dead = append(dead, book().Agent(chain, 4))
		for _, retired := range []bool{true, false} {
			draft := chain.Latest().Next(time.Now(), "")
			draft.Agents[4].Retired = retired
			draft.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
			chain = checked(chain.Extend(draft.Encode()))(t)
			conn, _ := mesh.Dial("a")
			admin := client.Service(conn, book().Operator(), qmeshv1connect.NewAdminServiceClient)
			checked(admin.InstallManifest(ctx, connect.NewRequest(&qmeshv1.InstallManifestRequest{File: draft.Encode()})))(t)
		}
		want("adding a retired agent again")

		// The auditor follows on a connection that another agent opened.
		conn, opener := mesh.Dial("a")
		checked(conn.Agent(opener).Vote(ctx, &client.Motion{}, "shed"))(t)
		next, stop := iter.Pull2(conn.Agent(book().Agent(chain, 4)).Follow(ctx, &client.Interest{Alarms: true}))
		defer stop()
		if _, err, _ := next(); err != nil {
			t.Fatal(err)
		}
		replace(credential.Agent("auditor"), book().Agent(chain, 4))
		if _, err, _ := next(); connect.CodeOf(err) != connect.CodeUnauthenticated {
			t.Errorf("a follow under the replaced credential got %v", err)
		}
		replace(credential.Viewer, book().Viewer())
		replace(credential.Operator, book().Operator(), book().Viewer())
		replace(credential.Everyone, book().Operator(), book().Viewer(), book().Agent(chain, 0), book().Agent(chain, 4))
		_, page := hosttest.HTTP(mesh.Socket("a"), http.MethodGet, "/metrics", book().Viewer(), "")
		if !strings.Contains(string(page), "\nqmesh_api_bad_credentials_total 21\n") {
			t.Errorf("20 calls and a follow were refused, and the metrics say:\n%.600s", page)
		}

		mesh.Stop("a")
		mesh.Wipe("a")
		mesh.Start("a")
		mesh.AwaitReady("a")
		want("losing the host's data")

		// The key file alone gives the present credentials, and so does the next key's.
		bare, nextKey := config.Folder(t.TempDir()), keys.Secret{Signing: keys.Seed{1}, Credentials: mesh.Secrets[0].Credentials}
		rotated := chain.Latest().Next(time.Now(), "")
		rotated.Hosts[0] = setup.Enrol("a", rotated.Hosts[0].Address, keys.Standard.NewSigner(nextKey.Signing), 8)
		rotated.SetTerms(chain.Latest())
		rotated.Sign(keys.Standard.NewSigner(mesh.Operator.Signing))
		if err := errors.Join(os.WriteFile(bare.KeyFile(), checked(os.ReadFile(folder.KeyFile()))(t), 0o600), config.SaveKey(bare.NextKeyFile(), nextKey)); err != nil {
			t.Fatal(err)
		}
		identity := checked(bare.Identity(checked(chain.Extend(rotated.Encode()))(t).Latest()))(t)
		if err := bare.Rotate(identity.Replaced); err != nil || identity.Secret != nextKey || !checked(credential.Open(bare))(t).Equal(book()) {
			t.Errorf("a rotation in a folder that has only the key file changes the credentials, or fails: %v", err)
		}

		if err := folder.AddKeyNote("replac"); err != nil {
			t.Fatal(err)
		}
		if _, err := api.New(nil, folder, mesh.Secrets[0], false); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("with a damaged record of replacements, starting gives %v", err)
		}
	})
}
