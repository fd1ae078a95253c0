package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/certs"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
)

// Client calls the routes of one engine. A refusal comes back as a *wire.Error.
type Client struct {
	// URL is the engine's public address.
	URL string
	// HTTP carries any credentials. It defaults to http.DefaultClient.
	HTTP *http.Client
}

// Check plans for the live cluster, and changes nothing.
func (c Client) Check(ctx context.Context, r PlanRequest) (Planned, error) {
	r.Queries = append([]plan.Query{}, r.Queries...) // nil would be sent as no list
	return send[Planned](ctx, c, "plan/check", r)
}

// Install replaces an owner's queries, if they fit.
func (c Client) Install(ctx context.Context, r PlanRequest) (Planned, error) {
	r.Queries = append([]plan.Query{}, r.Queries...)
	return send[Planned](ctx, c, "plan/install", r)
}

// Rollback installs an owner's earlier queries again.
func (c Client) Rollback(ctx context.Context, r RollbackRequest) (Planned, error) {
	return send[Planned](ctx, c, "plan/rollback", r)
}

// Export returns what an owner has installed, or all owners if the name is empty.
func (c Client) Export(ctx context.Context, owner string) (Exported, error) {
	return call[Exported](ctx, c, http.MethodGet, "plan/export?"+url.Values{"owner": {owner}}.Encode(), nil)
}

// Abort takes back an owner's installs that are not active yet.
func (c Client) Abort(ctx context.Context, r AbortRequest) (Aborted, error) {
	return send[Aborted](ctx, c, "plan/abort", r)
}

// Shares returns the parts of the budgets that teams may take.
func (c Client) Shares(ctx context.Context) (plan.TeamShares, error) {
	return call[plan.TeamShares](ctx, c, http.MethodGet, "plan/shares", nil)
}

// SetShare sets one of them, and returns them all.
func (c Client) SetShare(ctx context.Context, r ShareRequest) (plan.TeamShares, error) {
	return send[plan.TeamShares](ctx, c, "plan/shares", r)
}

// Drain drains, undrains or removes a node.
func (c Client) Drain(ctx context.Context, r DrainRequest) error {
	_, err := send[wire.Empty](ctx, c, "nodes/drain", r)
	return err
}

// Status returns the state of the cluster.
func (c Client) Status(ctx context.Context) (Status, error) {
	return call[Status](ctx, c, http.MethodGet, "status", nil)
}

// Plans returns the planner's reports on the generations in use.
func (c Client) Plans(ctx context.Context) (Plans, error) {
	return call[Plans](ctx, c, http.MethodGet, "plan", nil)
}

// Fleet returns the state of the agents.
func (c Client) Fleet(ctx context.Context, r FleetRequest) (Fleet, error) {
	query := url.Values{"region": {r.Region}, "offset": {strconv.Itoa(r.Offset)}, "limit": {strconv.Itoa(r.Limit)}}
	return call[Fleet](ctx, c, http.MethodGet, "fleet?"+query.Encode(), nil)
}

// ReadsStore fails unless the engine answers a query from the raw store.
func (c Client) ReadsStore(ctx context.Context) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimRight(c.URL, "/")+"/api/v1/query?source=store&query=terrace_no_such_metric", nil)
	if err != nil {
		return err
	}
	resp, err := c.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusOK {
		return nil
	}
	var refusal struct{ Error string }
	_ = json.NewDecoder(resp.Body).Decode(&refusal) // The status will do.
	if resp.StatusCode == http.StatusServiceUnavailable {
		return wire.Errorf(wire.Unavailable, "%s", cmp.Or(refusal.Error, resp.Status))
	}
	return wire.Errorf(wire.Invalid, "%s", cmp.Or(refusal.Error, resp.Status))
}

func send[Reply, Request any](ctx context.Context, c Client, route string, request Request) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	return call[Reply](ctx, c, http.MethodPost, route, body)
}

func call[Reply any](ctx context.Context, c Client, method, route string, body []byte) (reply Reply, err error) {
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimRight(c.URL, "/")+Prefix+route, bytes.NewReader(body))
	if err != nil {
		return reply, err
	}
	req.Header.Set("Content-Type", jsonType)
	resp, err := c.Do(req)
	if err != nil {
		return reply, err
	}
	defer resp.Body.Close()
	at := origin(req.URL)
	if resp.StatusCode == http.StatusOK {
		if !strings.HasPrefix(resp.Header.Get("Content-Type"), jsonType) {
			return reply, wire.Errorf(wire.Invalid, "%s is not a Terrace engine; give the address of an engine", at)
		}
		if err := json.NewDecoder(resp.Body).Decode(&reply); err != nil {
			return reply, fmt.Errorf("cannot read the reply of %s: %w", at, err)
		}
		return reply, nil
	}
	text, _ := io.ReadAll(io.LimitReader(resp.Body, maxBody)) // The status is reported if there is no text.
	var f failure
	if json.Unmarshal(text, &f) == nil && f.Error != nil {
		return reply, f.Error
	}
	if bytes.HasPrefix(text, []byte(certs.NotAccepted)) {
		return reply, wire.Errorf(wire.Denied, "%s: %.500s", at, bytes.TrimSpace(text))
	}
	switch resp.StatusCode {
	case http.StatusNotFound:
		return reply, wire.Errorf(wire.Invalid, "%s%s answered %s; give the address of an engine, without /api/v1", at, req.URL.Path, resp.Status)
	case http.StatusBadRequest:
		return reply, wire.Errorf(wire.Invalid, "%s answered %s; give an engine's public port, with https:// if it has TLS", at, resp.Status)
	case http.StatusUnauthorized, http.StatusForbidden:
		return reply, wire.Errorf(wire.Denied, "%s answered %s; give the right credentials with --http-config", at, resp.Status)
	}
	return reply, fmt.Errorf("%s answered %s", at, resp.Status)
}

// Do sends a request. If there is no answer, the error says what to check.
func (c Client) Do(req *http.Request) (*http.Response, error) {
	resp, err := cmp.Or(c.HTTP, http.DefaultClient).Do(req)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		remedy := "check the address, and that the engine is running"
		if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
			remedy = "give the authority of its certificate with --http-config"
		}
		err = fmt.Errorf("no answer from %s: %w; %s", origin(req.URL), failed.Err, remedy)
	}
	return resp, err
}

// origin names a server without its password.
func origin(u *url.URL) string { return u.Scheme + "://" + u.Host }
