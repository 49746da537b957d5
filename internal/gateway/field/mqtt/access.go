package mqtt

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/quarantine-mesh/qmesh/internal/daemon/settings"
	"github.com/quarantine-mesh/qmesh/internal/gateway/field"
)

const defaultTimeout = 2 * time.Second

// access is how a broker is reached.
type access struct {
	// name is address in one spelling.
	name, address string
	timeout       time.Duration
	username      string
	password      []byte
	// tls is nil for a plain connection.
	tls *tls.Config
}

func readAccess(s field.Settings) (a access, err error) {
	if !strings.Contains(s.Address, "://") {
		s.Address = "mqtt://" + s.Address
	}
	address, err := url.Parse(s.Address)
	if err != nil || address.Port() == "" || !slices.Contains([]string{"mqtt", "mqtts", "tcp", "ssl"}, address.Scheme) {
		return a, fmt.Errorf(`address: %q is not like "mqtt://192.0.2.20:1883" or "mqtts://broker:8883"`, s.Address)
	}
	a = access{address: address.Host, timeout: s.Timeout.Or(defaultTimeout), username: s.Username}
	a.name, _ = field.OneSpelling(address.Host) // It has a port.
	if s.PasswordFile != "" {
		password, err := settings.ReadText(s.PasswordFile)
		if err != nil {
			return a, fmt.Errorf("password_file: %w", err)
		}
		a.password = []byte(strings.TrimRight(string(password), "\r\n"))
	}
	if address.User != nil {
		a.username = address.User.Username()
		if password, given := address.User.Password(); given {
			a.password = []byte(password)
		}
	}
	a.tls, err = readTLS(s, address.Hostname())
	if address.Scheme == "mqtt" || address.Scheme == "tcp" {
		a.tls = nil
	}
	if err == nil && a.tls == nil && s.CAFile+s.CertFile != "" {
		err = errors.New(`address: it must begin with "mqtts://" for ca_file and cert_file to be used`)
	}
	return a, errors.Join(err, field.Only(s, "protocol", "address", "timeout", "username", "password_file", "ca_file", "cert_file", "key_file"))
}

func readTLS(s field.Settings, host string) (*tls.Config, error) {
	config := &tls.Config{ServerName: host}
	if s.CAFile != "" {
		pem, err := settings.ReadText(s.CAFile)
		if err != nil {
			return nil, fmt.Errorf("ca_file: %w", err)
		}
		config.RootCAs = x509.NewCertPool()
		if !config.RootCAs.AppendCertsFromPEM(pem) {
			return nil, errors.New("ca_file: it holds no certificate in PEM form")
		}
	}
	if s.CertFile+s.KeyFile == "" {
		return config, nil
	}
	if s.CertFile == "" || s.KeyFile == "" {
		return nil, errors.New("cert_file: give both cert_file and key_file")
	}
	cert, certErr := settings.ReadText(s.CertFile)
	key, keyErr := settings.ReadText(s.KeyFile)
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return nil, fmt.Errorf("cert_file: %w", cmp.Or(certErr, keyErr, err))
	}
	config.Certificates = []tls.Certificate{pair}
	return config, nil
}
