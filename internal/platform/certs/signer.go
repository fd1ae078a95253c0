package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Raw nodes hold a second key, which signs the certificates of agents that enrol. The cluster's authority stays offline.
// The authority vouches for the signer, but allows no intermediates. So nodes trust the signer through a file of its own,
// which earlier releases do not read: they would let it confer any role.

const (
	// signerFile has the signer's certificate and key, and signersFile the certificates of all signers.
	signerFile  = "signer.pem"
	signersFile = "agents-ca.pem"
)

// Signer is the holder of the key that signs agents' certificates.
var Signer = wire.Identity{Role: "signer", ID: "agents"}

func isSigner(certificate *x509.Certificate) bool { return holderOf(certificate) == Signer }

// checkRole fails for a certificate that the agents' signer has given any other role, wherever that signer is listed.
func checkRole(chain []*x509.Certificate) error {
	if holder := holderOf(chain[0]); holder.Role != wire.Agent && slices.ContainsFunc(chain, isSigner) {
		return fmt.Errorf("the certificate of %.200s comes from the key that signs agents, which confers no other role", holder)
	}
	return nil
}

// vouchedSigners returns the signers among some certificates for which one of the authorities vouches.
// Thus a signer is trusted no longer than its authority.
func vouchedSigners(certificates, authorities []*x509.Certificate) []*x509.Certificate {
	return slices.DeleteFunc(certificates, func(c *x509.Certificate) bool { return !isSigner(c) || !isSignedByAny(c, authorities) })
}

// openSigner reads the authority's signer, or makes one if it has none that can be used.
// Losing one costs nothing: nodes go on trusting it, and the next one renews its agents.
func (a *Authority) openSigner() error {
	path := filepath.Join(a.dir, signerFile)
	text, err := readIfThere(path)
	if err != nil {
		return err
	}
	pair, err := tls.X509KeyPair(text, text)
	if err == nil && pair.Leaf.CheckSignatureFrom(a.pair.Leaf) == nil && a.revoked.check(pair.Leaf) == nil {
		a.signer = text
		return nil
	}
	a.signer, err = sign(&x509.Certificate{
		Subject: subjectOf(Signer), URIs: []*url.URL{origin{granted: a.revoked.grantTime()}.uri()},
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}, time.Until(a.pair.Leaf.NotAfter), &a.pair)
	if err != nil {
		return err
	}
	return durable.Replace(path, a.signer, 0o600)
}

// Share gives a folder what its holders need besides their certificates, and reports whether that changed it.
// All get the revocations. Servers get the signer's certificate, and only raw nodes its key.
func (a *Authority) Share(dir string, holders []wire.Identity) (changed bool, _ error) {
	trusted, err := a.trustedIn(filepath.Join(dir, caFile))
	if err != nil || !slices.ContainsFunc(trusted, a.pair.Leaf.Equal) {
		return false, err
	}
	hasAny := func(roles ...wire.Role) bool {
		return slices.ContainsFunc(holders, func(who wire.Identity) bool { return slices.Contains(roles, who.Role) })
	}
	wanted := map[string][]byte{}
	if len(a.revoked) > 0 {
		own, _ := readRevocations(dir) // A damaged copy is replaced.
		wanted[revokedFile], err = a.signList(a.revoked.with(own))
		if err != nil {
			return false, err
		}
	}
	if hasAny(wire.Raw) {
		wanted[signerFile] = a.signer
	}
	if hasAny(wire.Raw, wire.Controller, wire.Aggregator, wire.Engine) {
		listed, err := readIfThere(filepath.Join(dir, signersFile))
		if err != nil {
			return false, err
		}
		signers, own := certificatesIn(listed), certificatesIn(a.signer)[0]
		if !slices.ContainsFunc(signers, own.Equal) {
			wanted[signersFile] = encodeAll(append(signers, own))
		}
	}
	for name, text := range wanted {
		path := filepath.Join(dir, name)
		old, _ := readIfThere(path) // One that cannot be read is replaced.
		if bytes.Equal(old, text) {
			continue
		}
		changed = true
		mode := os.FileMode(0o644)
		if name == signerFile {
			mode = 0o600
		}
		err := replace(path, text, mode)
		if err != nil {
			return changed, err
		}
	}
	return changed, nil
}
