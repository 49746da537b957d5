package field

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"os"
	"os/user"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/quarantine-mesh/qmesh/e2e/harness"
	"github.com/quarantine-mesh/qmesh/internal/testkit/rtu"
	"github.com/quarantine-mesh/qmesh/internal/testkit/tooltest"
)

func TestMQTTUnderTLSNeedsTheRightAuthorityCertificateAndPassword(t *testing.T) {
	t.Parallel()
	need(t, "/usr/sbin/mosquitto", "mosquitto_passwd")
	mesh, dir := harness.New(t, "a-b b-c c-d d-a"), t.TempDir()
	file := func(name string, data []byte) string {
		tooltest.Must(0, os.WriteFile(filepath.Join(dir, name), data, 0o600))
		return filepath.Join(dir, name)
	}
	key := tooltest.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "test"}, NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.ParseIP(mesh.IP)}}
	cert := file("cert", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: tooltest.Must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}))
	keyFile := file("key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: tooltest.Must(x509.MarshalPKCS8PrivateKey(key))}))
	passwords := file("passwords", nil)
	harness.Start(t, nil, "mosquitto_passwd", "-b", passwords, "gateway", "right").Want(0)
	address := tooltest.Must(rtu.FreeAddress(mesh.IP))
	ip, port, _ := net.SplitHostPort(address)
	settings := fmt.Sprintf("user %s\nlistener %s %s\ncertfile %s\nkeyfile %s\npassword_file %s\ncafile %[4]s\nrequire_certificate true\n", tooltest.Must(user.Current()).Username, port, ip, cert, keyFile, passwords)
	harness.Start(t, nil, "/usr/sbin/mosquitto", "-c", file("settings", []byte(settings)))
	awaitPort(t, address)

	own := fmt.Sprintf("ca_file = %q\ncert_file = %[1]q\nkey_file = %q\n", cert, keyFile)
	for want, keys := range map[string]string{
		"x509: ":             fmt.Sprintf("password_file = %q", file("right", []byte("\ufeffright\r\n"))),
		"Not authorized":     own + fmt.Sprintf("password_file = %q", file("wrong", []byte("wrong\n"))),
		"it does not answer": fmt.Sprintf("ca_file = %q\npassword_file = %q", cert, filepath.Join(dir, "right")),
		`msg="point is good`: own + fmt.Sprintf("password_file = %q", filepath.Join(dir, "right")),
	} {
		// The gateway hears its own heartbeat, so it has both published and subscribed.
		gateway := configure(t, mesh, "a", fmt.Sprintf(`
			point.echo = { device = "broker", at = "beat", max_age = "10m" }
			health.heartbeat = { device = "broker", at = "beat" }
			[device.broker]
			protocol = "mqtt"
			address = "mqtts://%s"
			username = "gateway"
			%s`, address, keys))()
		gateway.Await(want)
		gateway.Signal(syscall.SIGTERM)
		gateway.Want(0)
	}
}
