package site

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"
)

// All hosts serve their API under one certificate, so that the agents can run on a machine that no fault hits.
const (
	certificateFile    = "api.crt"
	certificateKeyFile = "api.key"
	certificateName    = "blackbox.invalid"
)

func (o Office) writeCertificate(machines []string) error {
	public, private, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return err
	}
	now := time.Now()
	template := &x509.Certificate{DNSNames: []string{certificateName}, NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(0, 1, 0)}
	for _, machine := range machines { // The operator's commands check the address that they dial.
		if ip := net.ParseIP(machine); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, machine)
		}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	if err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(private)
	if err != nil {
		return err
	}
	return errors.Join(
		o.write(certificateFile, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))),
		o.write(certificateKeyFile, string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))))
}

// ClientTLS returns the settings with which agents reach the hosts of the site in dir.
func ClientTLS(dir string) (*tls.Config, error) {
	certificate, err := os.ReadFile(filepath.Join(dir, certificateFile))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(certificate) {
		return nil, fmt.Errorf("%s in %s holds no certificate", certificateFile, dir)
	}
	return &tls.Config{RootCAs: roots, ServerName: certificateName}, nil
}
