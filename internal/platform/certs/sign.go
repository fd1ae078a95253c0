package certs

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// This file is what a raw node does for agents that enrol. An agent chooses its key, and at first its id.
// All else in its certificate is copied from the one that it called with, so no renewal can widen its rights.

// Enrolment is a raw node's answer to an agent. The fields are the contents of files.
type Enrolment struct {
	// Certificate is followed by its signer's. It is empty if the agent asked for none.
	Certificate []byte `json:"certificate,omitempty"`
	// Authorities and Revoked are the raw node's own, since nobody copies files to an enrolled agent.
	Authorities []byte `json:"authorities"`
	Revoked     []byte `json:"revoked"`
}

// Enrol makes the first certificate of an agent, for a caller with a join token. If the token allows that, it asks
// mayHaveID, with the token's pods or nil.
func (c *Credential) Enrol(ctx context.Context, id string, request []byte, isRunning bool, mayHaveID func(*Pods) error) (Enrolment, error) {
	v, chain := c.current(), callerChain(ctx)
	if len(chain) == 0 || holderOf(chain[0]).Role != wire.Token {
		return Enrolment{}, wire.Errorf(wire.Denied, "an agent enrols with a join token")
	}
	token, agent := holderOf(chain[0]), wire.Identity{Role: wire.Agent, ID: id}
	from := originOf(chain[0])
	from.token = token.ID
	terms, err := termsOf(chain[0])
	if err == nil {
		err = checkID(token, terms, id)
	}
	if err == nil {
		err = v.revoked.checkGrant(agent, from)
	}
	if err != nil {
		return Enrolment{}, wire.Errorf(wire.Denied, "%v", err)
	}
	var scope wire.Scope
	for _, source := range terms.Sources {
		scope = append(scope, strings.ReplaceAll(source, IDPlaceholder, id))
	}
	// A host that is rebuilt may have an older token than the last that it used.
	// One that is running has senders, which would drop what it may no longer write. They keep it while it is shut out.
	offered := scope
	scope, hasAny := c.grants.remaining(UsedGrant{Agent: id, Granted: from.granted.UnixNano(), Sources: offered}, v.revoked)
	if !hasAny || isRunning && !scope.Covers(offered) {
		return Enrolment{}, wire.Errorf(wire.Denied, "%s has been given other sources since the join %s was made; make a new one", agent, token)
	}
	// A request that can never succeed hears that first, and not that it should wait.
	enrolment, err := v.signAgent(chain[0], agent, scope, from, request)
	if err == nil {
		err = mayHaveID(terms.Pods)
	}
	if err != nil {
		return Enrolment{}, err
	}
	return enrolment, nil
}

// Renew gives an enrolled caller what this node trusts. With a request it also gives a new certificate, with the rights of the caller's.
func (c *Credential) Renew(ctx context.Context, request []byte) (Enrolment, error) {
	v, chain := c.current(), callerChain(ctx)
	if len(chain) < 2 || !isSigner(chain[1]) {
		return Enrolment{}, wire.Errorf(wire.Denied, "only a certificate that was enrolled renews itself; renew this one with terrace certs")
	}
	if request == nil {
		return v.enrolment(nil), nil
	}
	return v.signAgent(chain[1], holderOf(chain[0]), ScopeOf(chain[0]), originOf(chain[0]), request)
}

// signAgent signs the key of a request. The voucher is the token or the signer on whose word it does so.
func (v *version) signAgent(voucher *x509.Certificate, agent wire.Identity, scope wire.Scope, from origin, request []byte) (Enrolment, error) {
	signer, authority, err := v.openSigner()
	if err != nil {
		return Enrolment{}, wire.Errorf(wire.Unavailable, "this raw node cannot sign agents: %v; run terrace certs again, and copy its folder to it", err)
	}
	// While a cluster moves it trusts both authorities, and a thief with the old one must not be carried over to the new.
	if voucher.CheckSignatureFrom(authority) != nil {
		return Enrolment{}, wire.Errorf(wire.Denied, "this raw node signs for another authority than the caller's; enrol with a join token of that one")
	}
	if from.life < minAgentLife {
		return Enrolment{}, wire.Errorf(wire.Denied, "the caller's certificate does not say how long the next may last")
	}
	key, err := keyOf(request)
	if err != nil {
		return Enrolment{}, wire.Errorf(wire.Invalid, "the certificate request: %v", err)
	}
	template := templateFor(agent, scope, from.uri())
	// Status reports the last quarter of the time between these, which must begin after the agent is due to renew.
	template.NotBefore, template.NotAfter = time.Now().Add(-min(backdate, from.life/5)), time.Now().Add(from.life)
	certificate, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key, signer.PrivateKey)
	if err != nil {
		return Enrolment{}, err
	}
	return v.enrolment(slices.Concat(encode("CERTIFICATE", certificate), encode("CERTIFICATE", signer.Leaf.Raw))), nil
}

// openSigner returns the key that signs agents, and the authority that vouches for it.
func (v *version) openSigner() (signer tls.Certificate, authority *x509.Certificate, _ error) {
	signer, err := tls.X509KeyPair([]byte(v.signer), []byte(v.signer))
	if err != nil || !slices.ContainsFunc(certificatesIn([]byte(v.signers)), signer.Leaf.Equal) {
		return signer, nil, fmt.Errorf("its %s or %s is missing or damaged", signerFile, signersFile)
	}
	for _, authority := range certificatesIn([]byte(v.authorities)) {
		if signer.Leaf.CheckSignatureFrom(authority) == nil {
			return signer, authority, v.revoked.check(signer.Leaf)
		}
	}
	return signer, nil, fmt.Errorf("its %s is of an authority that it no longer trusts", signerFile)
}

// keyOf returns the key of a certificate request, and ignores all that it asks for.
func keyOf(request []byte) (*ecdsa.PublicKey, error) {
	parsed, err := x509.ParseCertificateRequest(request)
	if err != nil {
		return nil, err
	}
	key, ok := parsed.PublicKey.(*ecdsa.PublicKey)
	if !ok || key.Curve != elliptic.P256() {
		return nil, fmt.Errorf("its key is %v, and must be ECDSA on P-256", parsed.PublicKeyAlgorithm)
	}
	return key, parsed.CheckSignature()
}

// enrolment leaves out the revoked holders that an agent never talks to, of which there may be many.
func (v *version) enrolment(certificate []byte) Enrolment {
	revoked := maps.Clone(v.revoked)
	maps.DeleteFunc(revoked, func(holder wire.Identity, _ time.Time) bool {
		return holder.Role == wire.Agent || holder.Role == wire.Token || holder.Role == wire.Team
	})
	return Enrolment{Certificate: certificate, Authorities: encodeAll(certificatesIn([]byte(v.authorities))), Revoked: revoked.encode()}
}
