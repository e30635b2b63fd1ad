package main

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// loadTLSConfig reads the files that `sidelog cert create-client` writes. It returns nil if directory is empty.
func loadTLSConfig(directory, clientName string) (*tls.Config, error) {
	if directory == "" {
		return nil, nil //nolint:nilnil // A nil configuration means plain TCP.
	}
	authorityPath, keyPairPath := directory+"/ca.crt", directory+"/client."+clientName // filepath.Join would remove LINK/..
	authorities, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	// Reading the key pair for each connection picks up a renewed certificate.
	loadKeyPair := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		keyPair, err := tls.LoadX509KeyPair(keyPairPath+".crt", keyPairPath+".key")
		return &keyPair, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: x509.NewCertPool(), GetClientCertificate: loadKeyPair}
	if !config.RootCAs.AppendCertsFromPEM(authorities) {
		return nil, fmt.Errorf("%s holds no PEM certificate", authorityPath)
	}
	_, err = loadKeyPair(nil)
	return config, err
}
