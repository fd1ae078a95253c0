package certs

import (
	"cmp"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// revokedFile lies beside the certificates and not in the store, so a restore cannot undo a revocation.
	revokedFile    = "revoked.json"
	revokedVersion = 1
)

// revocations has the time at which each holder was last revoked. What it was granted until then is refused, and what it is granted later is not.
type revocations map[wire.Identity]time.Time

// revokedList is the file. It is JSON so that one cut short in a copy is not taken for a shorter list.
type revokedList struct {
	Version int                  `json:"version"`
	Revoked map[string]time.Time `json:"revoked"`
	// Signer is the certificate of the signer that raw nodes are to use, in PEM. A node that hears of the last one's revocation needs it.
	Signer string `json:"signer,omitempty"`
	// Signature is the authority's, of the rest as encodeWith writes it. Only a list that has one is passed from node to node.
	Signature []byte `json:"signature,omitempty"`
}

// parseRevocations takes the contents of the file, or nil if there is none.
func parseRevocations(text []byte) (revocations, error) {
	all := revocations{}
	if text == nil {
		return all, nil
	}
	var list revokedList
	err := json.Unmarshal(text, &list)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged: %w; copy it again", revokedFile, err)
	}
	if list.Version != revokedVersion {
		return nil, fmt.Errorf("%s has version %d, and this release reads version %d", revokedFile, list.Version, revokedVersion)
	}
	for holder, at := range list.Revoked {
		role, id, _ := strings.Cut(holder, ":")
		if id == "" {
			return nil, fmt.Errorf("%s lists %.80q, which is not ROLE:ID", revokedFile, holder)
		}
		all[wire.Identity{Role: wire.Role(role), ID: id}] = at
	}
	return all, nil
}

func readRevocations(dir string) (revocations, error) {
	text, err := readIfThere(filepath.Join(dir, revokedFile))
	if err != nil {
		return nil, err
	}
	return parseRevocations(text)
}

// readIfThere returns nil only for a file that does not exist.
func readIfThere(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

func (r revocations) encode() []byte { return r.encodeWith("", nil) }

func (r revocations) encodeWith(signer string, signature []byte) []byte {
	list := revokedList{Version: revokedVersion, Revoked: map[string]time.Time{}, Signer: signer, Signature: signature}
	for holder, at := range r {
		list.Revoked[string(holder.Role)+":"+holder.ID] = at.UTC()
	}
	text, _ := json.MarshalIndent(list, "", "  ") // Strings and times of this era always encode.
	return append(text, '\n')
}

// with returns the later revocation of each holder in either list.
func (r revocations) with(other revocations) revocations {
	both := revocations{}
	maps.Copy(both, r)
	for holder, at := range other {
		if at.After(both[holder]) {
			both[holder] = at
		}
	}
	return both
}

// check fails if a certificate, the token that enrolled it or its signer has been revoked.
func (r revocations) check(chain ...*x509.Certificate) error {
	if len(r) == 0 {
		return nil
	}
	for _, certificate := range chain {
		from := originOf(certificate)
		err := cmp.Or(r.checkGrant(holderOf(certificate), from), r.checkGrant(wire.Identity{Role: wire.Token, ID: from.token}, from))
		if err != nil {
			return err
		}
	}
	return nil
}

func (r revocations) checkGrant(holder wire.Identity, from origin) error {
	if at, isListed := r[holder]; isListed && !from.granted.After(at) {
		return fmt.Errorf("%s was revoked at %s, so this needs a certificate or a join token that was made since", holder, at.UTC().Format(time.RFC3339))
	}
	return nil
}

// grantTime returns the time for a new grant. It is after every revocation, even if the clock has gone back.
func (r revocations) grantTime() time.Time {
	now := time.Now().Round(0)
	for _, at := range r {
		if !now.After(at) {
			now = at.Add(time.Nanosecond)
		}
	}
	return now
}

// Revoke refuses from now on all that some holders have been granted. Share takes the list to each folder, and Issue replaces their certificates.
func (a *Authority) Revoke(holders []wire.Identity) error {
	// The clock may have gone back since these were made. Any token may have enrolled an agent.
	files := a.tokenFiles()
	for _, holder := range holders {
		files = append(files, a.FilesOf(holder)...)
	}
	at, added := a.grantTimeAfter(certificatesInFiles(files)...), revocations{}
	for _, holder := range holders {
		added[holder] = at
	}
	revoked := a.revoked.with(added)
	err := durable.Replace(filepath.Join(a.dir, revokedFile), revoked.encode(), 0o644)
	if err != nil {
		return err
	}
	a.revoked = revoked
	return a.openSigner()
}

// certificatesInFiles skips a file that cannot be read.
func certificatesInFiles(files []string) (all []*x509.Certificate) {
	for _, file := range files {
		text, _ := os.ReadFile(file)
		all = append(all, certificatesIn(text)...)
	}
	return all
}

// FilesOf returns the files with a holder's certificate, in the authority's folder and those beside it.
func (a *Authority) FilesOf(holder wire.Identity) []string {
	var files []string
	switch {
	case holder == Signer:
		files = []string{filepath.Join(a.dir, signerFile)}
	case holder.Role == wire.Token:
		files = []string{TokenFile(a.dir, holder.ID)}
	case holder.Role == wire.Team:
		files = []string{fileOf(filepath.Join(a.dir, FolderOf(holder)), holder)}
	default:
		folders, _ := os.ReadDir(a.dir) // The authority has just been read from it.
		for _, folder := range folders {
			files = append(files, fileOf(filepath.Join(a.dir, folder.Name()), holder))
		}
	}
	return slices.DeleteFunc(files, func(file string) bool {
		_, err := os.Stat(file)
		return err != nil
	})
}

func (a *Authority) tokenFiles() []string {
	files, _ := fs.Glob(os.DirFS(a.dir), TokenFile("", "*")) // The pattern is valid.
	for i, name := range files {
		files[i] = filepath.Join(a.dir, name)
	}
	return files
}

// Remember has the holder keep every revocation in a folder of its own. A stale copy of its certificates' folder then lifts none,
// even after a restart. A raw node keeps the agents' grants there too. It must be called before the credential is used.
func (c *Credential) Remember(dir string) {
	remembered, err := readRevocations(dir)
	if err != nil {
		slog.Warn("Ignoring the revocations that this node had saved", "dir", dir, "err", err)
	}
	c.rereading.Lock()
	defer c.rereading.Unlock()
	v := c.version.Load()
	c.seen, c.seenFile = remembered, filepath.Join(dir, revokedFile)
	c.addToSeen(v.revoked)
	signed, _ := readIfThere(filepath.Join(dir, signedFile))
	_ = c.keepSigned(v, signed)                      // If there is none that can be used, other nodes have it.
	v.revoked, c.read = c.allRevoked(v), time.Time{} // The next use takes up that list's signer.
	if c.holder.Role == wire.Raw {
		c.grants.load(dir)
	}
}

// addToSeen adds a list to all that came before it.
func (c *Credential) addToSeen(listed revocations) {
	all := c.seen.with(listed)
	if !maps.EqualFunc(all, listed, time.Time.Equal) {
		slog.Warn("The list of revocations is older than one that this node has seen, and lifts none; copy the folder again", "file", filepath.Join(filepath.Dir(c.File), revokedFile))
	}
	if c.seenFile != "" && !maps.EqualFunc(all, c.seen, time.Time.Equal) {
		err := durable.Replace(c.seenFile, all.encode(), 0o600)
		if err != nil {
			slog.Warn("Cannot save the revocations, so after a restart only the list beside the certificate counts", "err", err)
		}
	}
	c.seen = all
}

// Revocations returns how many holders this one refuses as revoked.
func (c *Credential) Revocations() int { return len(c.current().revoked) }
