// Package trust spreads the facts that end a certificate early: the signed list of revocations, and the grants that agents have used.
//
// Every node asks the raw nodes, and raw nodes ask each other. So neither a controller nor the bucket need be up.
// Facts are only ever added, so the order of exchanges does not matter. Package certs judges by them.
package trust

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

const (
	// Servers ask every raw node about each serverPeriod. An agent asks one about each agentPeriod, since there are many agents.
	serverPeriod, agentPeriod = 2 * time.Second, 10 * time.Minute
	callTimeout               = 10 * time.Second
	// firstAskWithin is how long raw nodes that are silent may hold up a server's start.
	firstAskWithin = 3 * time.Second
)

// Exchange is the call that a raw node serves.
var Exchange = wire.Method[Request, Reply]{Name: "raw/trust"}

// Request says what the caller has.
type Request struct {
	// Revoked has a Text only if the callee is known to lack it.
	Revoked certs.SignedRevocations
	// Grants is nil if the caller wants none.
	Grants *certs.GrantCursor `cbor:",omitempty"`
}

// Reply has what the caller lacks.
type Reply struct {
	// Revoked has a Text only if it is newer than the caller's.
	Revoked certs.SignedRevocations
	Grants  []certs.UsedGrant `cbor:",omitempty"`
	Next    certs.GrantCursor
}

// needsGrants reports whether agents call a role.
func needsGrants(role wire.Role) bool { return role == wire.Raw || role == wire.Aggregator }

// Serve registers the call. A nil credential is that of a cluster without certificates.
func Serve(s wire.Server, credential *certs.Credential) {
	if credential == nil {
		return
	}
	Exchange.Handle(s, func(ctx context.Context, r Request) (reply Reply, _ error) {
		if r.Revoked.Text != nil {
			err := credential.AddRevocations(r.Revoked.Text)
			if err != nil {
				return reply, wire.Errorf(wire.Denied, "%v", err)
			}
		}
		reply.Revoked = credential.SignedRevocations()
		if reply.Revoked.Newest <= r.Revoked.Newest {
			reply.Revoked.Text = nil
		}
		if caller, _ := wire.Caller(ctx); r.Grants != nil && needsGrants(caller.Role) {
			reply.Grants, reply.Next = credential.GrantsAfter(*r.Grants)
		}
		return reply, nil
	})
}

// Follower keeps one node's credential up to date.
type Follower struct {
	// Credential is nil in a cluster without certificates.
	Credential *certs.Credential
	Client     *http.Client
	// RawURLs returns the addresses of the raw nodes to ask.
	RawURLs func() []string
	Log     *slog.Logger

	// cannotSave is set while saving fails. Only Run uses it.
	cannotSave bool

	mu sync.Mutex
	// cursors are by address. asking has the raw nodes with a call under way, so that a silent one holds up no other.
	cursors map[string]certs.GrantCursor
	asking  map[string]bool
}

// AskFirst is for a server that is about to serve. It takes in what was revoked while that was down.
func (f *Follower) AskFirst(ctx context.Context) {
	if f.Credential == nil || f.Credential.Holder().Role == wire.Agent {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, firstAskWithin)
	defer cancel()
	var calls sync.WaitGroup
	for _, url := range f.RawURLs() {
		calls.Go(func() { f.ask(ctx, url) })
	}
	calls.Wait()
}

// Run returns when ctx ends.
func (f *Follower) Run(ctx context.Context) {
	if f.Credential == nil {
		return
	}
	isAgent, period := f.Credential.Holder().Role == wire.Agent, serverPeriod
	if isAgent {
		period = agentPeriod
	}
	var calls sync.WaitGroup
	defer f.save()
	defer calls.Wait()
	for await.Sleep(ctx, period/2+rand.N(period/2)) {
		urls := f.RawURLs()
		if isAgent {
			urls = []string{urls[rand.N(len(urls))]}
		}
		for _, url := range urls {
			calls.Go(func() { f.ask(ctx, url) })
		}
		f.save()
	}
}

func (f *Follower) save() {
	err := f.Credential.SaveGrants()
	if err != nil && !f.cannotSave {
		f.Log.Warn("Cannot save the agents' grants, so after a restart this node must hear of them again", "err", err)
	}
	f.cannotSave = err != nil
}

// ask catches up with one raw node, unless that is being asked already.
func (f *Follower) ask(ctx context.Context, url string) {
	f.mu.Lock()
	if f.cursors == nil {
		f.cursors, f.asking = map[string]certs.GrantCursor{}, map[string]bool{}
	}
	cursor, isBusy := f.cursors[url], f.asking[url]
	f.asking[url] = true
	f.mu.Unlock()
	if isBusy {
		return
	}
	err := f.catchUp(ctx, wire.Peer{URL: strings.TrimRight(url, "/")}, &cursor)
	if err != nil {
		f.Log.Debug("Cannot exchange revocations and grants", "raw", url, "err", err) // Status names a server that lacks a revocation.
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cursors[url] = cursor
	delete(f.asking, url)
}

func (f *Follower) catchUp(ctx context.Context, raw wire.Peer, cursor *certs.GrantCursor) error {
	call := func(request Request) (Reply, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		return Exchange.Call(ctx, wire.HTTPTransport{Client: f.Client}, raw, request)
	}
	own := f.Credential.SignedRevocations()
	request := Request{Revoked: certs.SignedRevocations{Newest: own.Newest}}
	if needsGrants(f.Credential.Holder().Role) {
		request.Grants = cursor
	}
	for {
		reply, err := call(request)
		if err != nil {
			return err
		}
		f.Credential.AddGrants(reply.Grants)
		if reply.Next != *cursor {
			*cursor = reply.Next
			continue
		}
		switch {
		case reply.Revoked.Text != nil:
			err = f.Credential.AddRevocations(reply.Revoked.Text)
		case reply.Revoked.Newest < own.Newest:
			_, err = call(Request{Revoked: own})
		}
		return err
	}
}
