package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// This file is how an agent that enrols keeps its own folder. Its key never leaves the host.

// Key is a new key that waits for its certificate.
type Key struct {
	// Request is a certificate request in DER.
	Request []byte
	private []byte
}

// NewKey makes a key.
func NewKey() (Key, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return Key{}, err
	}
	request, err := x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), key)
	if err != nil {
		return Key{}, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return Key{Request: request, private: encode("PRIVATE KEY", private)}, err
}

// Save writes an enrolment to an agent's folder, unless the result would be unusable. The key is that of its certificate, if it has one.
func (e Enrolment) Save(dir string, agent wire.Identity, key Key) error {
	own := slices.Concat(e.Certificate, key.private)
	if len(e.Certificate) == 0 {
		var err error
		own, err = os.ReadFile(fileOf(dir, agent))
		if err != nil {
			return err
		}
	}
	_, err := newVersion(contents{own: string(own), authorities: string(e.Authorities), revokedList: e.Revoked}, agent)
	if err != nil {
		return fmt.Errorf("the raw node's answer is not usable: %w", err)
	}
	err = os.MkdirAll(dir, 0o700)
	if err != nil {
		return err
	}
	// The certificate comes last, so one that is on disk has an authority beside it.
	for _, file := range []struct {
		path string
		text []byte
	}{{filepath.Join(dir, caFile), e.Authorities}, {filepath.Join(dir, revokedFile), e.Revoked}, {fileOf(dir, agent), own}} {
		old, _ := readIfThere(file.path) // One that cannot be read is replaced.
		if slices.Equal(old, file.text) {
			continue
		}
		err := durable.Replace(file.path, file.text, 0o600)
		if err != nil {
			return err
		}
	}
	return nil
}

// Life returns how long an enrolled certificate lasts from each renewal, and 0 for any other.
func (c *Credential) Life() time.Duration { return originOf(c.current().pair.Leaf).life }
