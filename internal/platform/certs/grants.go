package certs

import (
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// An agent's certificate ends once the agent has used a later grant that lacks one of its sources. That is at the first
// use, and not at the admin's command, so a host is never locked out while its folder is on its way.
// An enrolled certificate has its token's time, so renewing it revives nothing.

const (
	// grantsFile lies in a raw node's folder and not in the store, so a restore revives nothing.
	grantsFile    = "grants.json"
	grantsVersion = 1
	// grantsPerPage keeps a page to a few hundred kilobytes.
	grantsPerPage = 4096
)

// UsedGrant is the sources of a certificate with which an agent has called a raw node.
type UsedGrant struct {
	Agent string `json:"agent"`
	// Granted is in Unix nanoseconds, by the admin's clock.
	Granted int64      `json:"granted"`
	Sources wire.Scope `json:"sources"`
	// Token is empty unless the certificate was enrolled. Signer is then when its signer was granted.
	Token  string `json:"token,omitempty"`
	Signer int64  `json:"signer,omitempty"`
}

func usedGrantOf(chain []*x509.Certificate) UsedGrant {
	from := originOf(chain[0])
	g := UsedGrant{Agent: holderOf(chain[0]).ID, Granted: from.granted.UnixNano(), Sources: ScopeOf(chain[0]), Token: from.token}
	if issuer := chain[len(chain)-1]; isSigner(issuer) {
		g.Signer = originOf(issuer).granted.UnixNano()
	}
	return g
}

// isVoid reports whether the token or the signer of a grant has been revoked. A thief may have used it, so it ends nothing.
func (g UsedGrant) isVoid(revoked revocations) bool {
	isRevoked := func(holder wire.Identity, granted int64) bool {
		return revoked.checkGrant(holder, origin{granted: time.Unix(0, granted)}) != nil
	}
	return g.Token != "" && isRevoked(wire.Identity{Role: wire.Token, ID: g.Token}, g.Granted) || g.Signer != 0 && isRevoked(Signer, g.Signer)
}

// ends reports whether using g ends an agent's other grant.
func (g UsedGrant) ends(other UsedGrant) bool {
	return g.Granted > other.Granted && !g.Sources.Covers(other.Sources)
}

// implies reports whether g ends every grant that another does, whatever is revoked later.
func (g UsedGrant) implies(other UsedGrant) bool {
	outlasts := g.Token == "" && g.Signer == 0 || g.Token == other.Token && g.Signer == other.Signer
	return outlasts && g.Granted >= other.Granted && other.Sources.Covers(g.Sources)
}

// GrantCursor says how many of one process's grants a caller has. The zero value has none.
type GrantCursor struct{ Process, Count uint64 }

// usedGrants has, for each agent, the grants that no other implies. That is one, unless it has been widened or has used several tokens.
// The zero value is empty.
type usedGrants struct {
	mu      sync.RWMutex
	byAgent map[string][]numberedGrant
	// end counts the grants that have been added.
	end GrantCursor
	// loaded counts those that were in the file when it was read, at loadedAt.
	loaded   uint64
	loadedAt time.Time

	// saving guards the rest. The file has the first saved grants.
	saving sync.Mutex
	file   string
	saved  uint64
}

type numberedGrant struct {
	UsedGrant
	number uint64
}

// check fails for an agent's certificate that a later grant has ended.
func (u *usedGrants) check(chain []*x509.Certificate, revoked revocations) error {
	if holderOf(chain[0]).Role != wire.Agent {
		return nil
	}
	if later := u.ending(usedGrantOf(chain), revoked); len(later) > 0 {
		return fmt.Errorf("its sources were changed at %s, so this needs a certificate or a join token that was made since",
			time.Unix(0, later[0].Granted).UTC().Format(time.RFC3339))
	}
	return nil
}

// ending returns the grants that have ended one.
func (u *usedGrants) ending(g UsedGrant, revoked revocations) (later []UsedGrant) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	for _, known := range u.byAgent[g.Agent] {
		if known.ends(g) && !known.isVoid(revoked) {
			later = append(later, known.UsedGrant)
		}
	}
	return later
}

// remaining returns the sources of a grant that no later one has taken away, if there are any.
func (u *usedGrants) remaining(g UsedGrant, revoked revocations) (_ wire.Scope, hasAny bool) {
	for _, later := range u.ending(g, revoked) {
		g.Sources = g.Sources.Shared(later.Sources)
		if len(g.Sources) == 0 {
			return nil, false
		}
	}
	return g.Sources, true
}

func (u *usedGrants) add(g UsedGrant) {
	// One from the future would end the certificates that are made until then. It counts once its time has come.
	if g.Sources.Covers(nil) || g.Granted > time.Now().UnixNano() {
		return
	}
	isKnown := func() bool {
		return slices.ContainsFunc(u.byAgent[g.Agent], func(known numberedGrant) bool { return known.implies(g) })
	}
	u.mu.RLock()
	known := isKnown()
	u.mu.RUnlock()
	if known {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if isKnown() {
		return
	}
	if u.byAgent == nil {
		u.byAgent, u.end.Process = map[string][]numberedGrant{}, rand.Uint64()
	}
	u.end.Count++
	kept := slices.DeleteFunc(u.byAgent[g.Agent], func(known numberedGrant) bool { return g.implies(known.UsedGrant) })
	u.byAgent[g.Agent] = append(kept, numberedGrant{g, u.end.Count})
}

// after returns the grants among the next few to be added after a cursor, and the cursor after those.
func (u *usedGrants) after(cursor GrantCursor, most uint64) (grants []UsedGrant, next GrantCursor) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	if cursor == u.end {
		return nil, cursor
	}
	if cursor.Process != u.end.Process {
		cursor = GrantCursor{Process: u.end.Process}
	}
	next = GrantCursor{Process: u.end.Process, Count: cursor.Count + min(most, u.end.Count-cursor.Count)}
	for _, known := range u.byAgent {
		for _, g := range known {
			if g.number > cursor.Count && g.number <= next.Count {
				grants = append(grants, g.UsedGrant)
			}
		}
	}
	return grants, next
}

// GrantsAfter returns a page of the grants that this holder knows to have been used. The cursor stays if there are no more.
func (c *Credential) GrantsAfter(cursor GrantCursor) ([]UsedGrant, GrantCursor) {
	return c.grants.after(cursor, grantsPerPage)
}

// AddGrants takes in what a raw node has seen.
func (c *Credential) AddGrants(grants []UsedGrant) {
	for _, g := range grants {
		c.grants.add(g)
	}
}

// grantList is the file.
type grantList struct {
	Version int         `json:"version"`
	Grants  []UsedGrant `json:"grants"`
}

// load ignores a file that it cannot read. Other raw nodes have the same, and each agent shows its grant at its next call.
func (u *usedGrants) load(dir string) {
	u.file = filepath.Join(dir, grantsFile)
	list := grantList{Version: grantsVersion}
	text, err := readIfThere(u.file)
	if text != nil {
		err = json.Unmarshal(text, &list)
	}
	if err != nil || list.Version != grantsVersion {
		slog.Warn("Ignoring the agents' grants that this node had saved", "file", u.file, "version", list.Version, "err", err)
		return
	}
	for _, g := range list.Grants {
		u.add(g)
	}
	u.saved, u.loaded, u.loadedAt = u.end.Count, u.end.Count, time.Now()
}

// mayReturn reports whether an agent called this node's last process, and has not had the time to find this one.
func (u *usedGrants) mayReturn(id string, revoked revocations) bool {
	u.mu.RLock()
	defer u.mu.RUnlock()
	return time.Since(u.loadedAt) < returnWithin && slices.ContainsFunc(u.byAgent[id], func(g numberedGrant) bool {
		isRevoked := revoked.checkGrant(wire.Identity{Role: wire.Agent, ID: id}, origin{granted: time.Unix(0, g.Granted)}) != nil
		return g.number <= u.loaded && !isRevoked && !g.isVoid(revoked)
	})
}

// SaveGrants writes a raw node's grants to its folder, if they have changed.
func (c *Credential) SaveGrants() error {
	u := &c.grants
	u.saving.Lock()
	defer u.saving.Unlock()
	u.mu.RLock()
	count := u.end.Count
	u.mu.RUnlock()
	if u.file == "" || count == u.saved {
		return nil
	}
	grants, end := u.after(GrantCursor{}, count)
	text, _ := json.Marshal(grantList{Version: grantsVersion, Grants: grants}) // Strings and numbers always encode.
	err := durable.Replace(u.file, text, 0o600)
	if err == nil {
		u.saved = end.Count
	}
	return err
}
