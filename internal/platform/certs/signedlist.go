package certs

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Nodes pass the list of revocations to each other. The authority signs it, so that no node's key can shut another out.

// signedFile keeps a signed list in a node's own folder, so that a restart lifts nothing.
const signedFile = "revoked-signed.json"

// SignedRevocations is the contents of a list with an authority's signature.
type SignedRevocations struct {
	Text []byte
	// Newest is the time of its last revocation, in Unix nanoseconds. An authority's later list has all of its earlier ones.
	Newest int64
}

// signList signs with no random number, so that a folder whose list has not changed stays as it is.
func (a *Authority) signList(r revocations) ([]byte, error) {
	key, ok := a.pair.PrivateKey.(crypto.Signer)
	if !ok || a.pair.Leaf.PublicKeyAlgorithm != x509.ECDSA {
		return r.encode(), nil // Another program has made this authority. Its lists must be copied to each node.
	}
	signer := string(encodeAll(certificatesIn(a.signer)))
	digest := sha256.Sum256(r.encodeWith(signer, nil))
	signature, err := key.Sign(nil, digest[:], crypto.SHA256)
	return r.encodeWith(signer, signature), err
}

// signedList is a list whose signature has been checked.
type signedList struct {
	SignedRevocations
	revoked   revocations
	signer    string
	authority *x509.Certificate
}

// verifyList fails unless one of the trusted authorities has signed a list.
func (v *version) verifyList(text []byte) (signedList, error) {
	var list revokedList
	revoked, err := parseRevocations(text)
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	if err != nil {
		return signedList{}, err
	}
	signed := revoked.encodeWith(list.Signer, nil)
	for _, authority := range certificatesIn([]byte(v.authorities)) {
		if !isSigner(authority) && authority.CheckSignature(x509.ECDSAWithSHA256, signed, list.Signature) == nil {
			return signedList{SignedRevocations{Text: text, Newest: revoked.newest()}, revoked, list.Signer, authority}, nil
		}
	}
	return signedList{}, errors.New("no authority that this node trusts has signed the list of revocations")
}

// newest returns the time of the last revocation in Unix nanoseconds, or 0.
func (r revocations) newest() (newest int64) {
	for _, at := range r {
		newest = max(newest, at.UnixNano())
	}
	return newest
}

// keepSigned takes in a list if it is signed. The caller holds rereading.
func (c *Credential) keepSigned(v *version, text []byte) error {
	list, err := v.verifyList(text)
	if err != nil {
		return err
	}
	list.revoked = c.signed[string(list.authority.Raw)].revoked.with(list.revoked)
	if last := c.signed[string(list.authority.Raw)]; last.Newest > list.Newest {
		list.SignedRevocations, list.signer = last.SignedRevocations, last.signer
	}
	if c.signed == nil {
		c.signed = map[string]signedList{}
	}
	before := c.newestSigned()
	c.signed[string(list.authority.Raw)] = list
	if c.seenFile == "" || list.Newest <= before.Newest {
		return nil
	}
	err = durable.Replace(filepath.Join(filepath.Dir(c.seenFile), signedFile), list.Text, 0o600)
	if err != nil {
		slog.Warn("Cannot save the signed revocations, so after a restart this node must hear of them again", "err", err)
	}
	return nil
}

// allRevoked returns what the holder refuses. A list from another node counts only while its authority is trusted,
// so that the thief of an authority cannot shut nodes out past the move to the next. The caller holds rereading.
func (c *Credential) allRevoked(v *version) revocations {
	trusted := certificatesIn([]byte(v.authorities))
	maps.DeleteFunc(c.signed, func(_ string, list signedList) bool { return !slices.ContainsFunc(trusted, list.authority.Equal) })
	all := c.seen
	for _, list := range c.signed {
		all = all.with(list.revoked)
	}
	return all
}

func (c *Credential) newestSigned() (newest SignedRevocations) {
	for _, list := range c.signed {
		if list.Newest > newest.Newest {
			newest = list.SignedRevocations
		}
	}
	return newest
}

// SignedRevocations returns the newest signed list that the holder has. Its zero value is none.
func (c *Credential) SignedRevocations() SignedRevocations {
	c.current()
	c.rereading.Lock()
	defer c.rereading.Unlock()
	return c.newestSigned()
}

// AddRevocations takes in a signed list from another node.
func (c *Credential) AddRevocations(text []byte) error {
	c.rereading.Lock()
	defer c.rereading.Unlock()
	next := *c.version.Load()
	err := c.keepSigned(&next, text)
	if err != nil {
		return err
	}
	if all := c.allRevoked(&next); !maps.EqualFunc(all, next.revoked, time.Time.Equal) {
		next.revoked = all
		c.version.Store(&next)
		slog.Info("Took up revocations from another node", "revoked", len(all))
	}
	c.read = time.Time{} // The next use takes up the list's signer.
	return nil
}

// passedSigners returns the signers of the signed lists, in PEM. An agent needs none but its own. The caller holds rereading.
func (c *Credential) passedSigners() (signers string) {
	if c.holder.Role == wire.Agent {
		return ""
	}
	for _, authority := range slices.Sorted(maps.Keys(c.signed)) {
		signers += "\n" + c.signed[authority].signer
	}
	return signers
}

// NewestRevocation returns the Newest of SignedRevocations. Others may be of a former authority, and reach no new node.
// It is nil for a nil credential.
func (c *Credential) NewestRevocation() *int64 {
	if c == nil {
		return nil
	}
	return new(c.SignedRevocations().Newest)
}
