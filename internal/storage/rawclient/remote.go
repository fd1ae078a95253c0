package rawclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/storage"

	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/schedule"
)

// UserAgent is that of a node's calls to the store.
const UserAgent = "terrace"

// Config says where the raw store is.
type Config struct {
	URL        string `name:"raw-url" env:"TERRACE_RAW_URL" placeholder:"URL" help:"Base of the raw store's Prometheus API, which includes Remote Read. Separate addresses with commas, and rings with semicolons."`
	WriteURL   string `name:"raw-write-url" env:"TERRACE_RAW_WRITE_URL" placeholder:"URL" help:"Remote Write endpoint of a store other than Terrace's own, such as Cortex. Separate addresses with commas, and rings with semicolons."`
	Tenant     string `name:"raw-tenant" env:"TERRACE_RAW_TENANT" help:"Tenant to send as X-Scope-OrgID."`
	HTTPConfig string `name:"raw-http-config" placeholder:"FILE" help:"Credentials, TLS and headers for the raw store, in the form of Prometheus's http_config."`
	// Secure is how a node with a certificate reaches Terrace's own store. It adds TLS to a transport.
	Secure func(*http.Transport) http.RoundTripper `kong:"-"`
}

// Remote is a Store reached over HTTP. A call ends when its context does.
// It retries only at another address if one cannot be reached, and a read that was cut short before it yielded anything.
type Remote struct {
	client *http.Client
	base   *pool
	tenant string
	// foreign is nil for Terrace's own store.
	foreign *foreign
	markers markerReads
	guard   *guard
	// connections counts those that are open.
	connections atomic.Int64
	// streams is set once a foreign store has streamed an answer.
	streams atomic.Bool
	// whole is nil unless CheckWhole was called.
	whole func(context.Context, time.Time) error
	// machines has one for each address of a foreign store.
	machines []*process
	// rings is set, and nothing else is, for a store that is made of several.
	rings rings
}

// Dial checks cfg and returns a client. It makes no connection.
func Dial(cfg Config) (*Remote, error) {
	if strings.Contains(cfg.URL+cfg.WriteURL, ";") {
		return dialRings(cfg)
	}
	base, err := parsePool("--raw-url", cfg.URL)
	if err != nil {
		return nil, err
	}
	r, guard := &Remote{base: base, tenant: cfg.Tenant}, newGuard()
	if r.client, err = cfg.client(base, r.counting(guard.dialing(dialer))); err != nil {
		return nil, err
	}
	guard.protect(r, cfg)
	if cfg.WriteURL != "" {
		write, err := parsePool("--raw-write-url", cfg.WriteURL)
		if err != nil {
			return nil, err
		}
		for _, u := range base.urls {
			m := &process{url: u}
			for _, remote := range []**Remote{&m.remote, &m.aside} {
				own, err := cfg.client(base, dialer.DialContext)
				if err != nil {
					return nil, err
				}
				*remote = &Remote{client: own, base: &pool{urls: []*url.URL{u}}, tenant: cfg.Tenant, foreign: new(foreign)}
			}
			r.machines = append(r.machines, m)
		}
		r.foreign = newForeign(r.withMarkers(), func(ctx context.Context, series []Series) error {
			resp, err := r.push(ctx, write, Encode(series))
			if err != nil {
				return err
			}
			defer discard(resp)
			if resp.StatusCode == http.StatusAccepted {
				if text, _ := io.ReadAll(io.LimitReader(resp.Body, 256)); bytes.Contains(text, []byte("replicas did not m")) {
					return errors.New("the raw store dropped the samples as another replica's; turn off accept_ha_samples for this tenant")
				}
			}
			discard(resp) // so that the read below needs no other connection
			if err := guard.echo(ctx, series); err != nil {
				return err
			}
			return guard.confirm(ctx, series)
		})
	}
	return r, nil
}

// Syncs reports whether the store syncs before it acknowledges.
func (r *Remote) Syncs() bool { return r.foreign == nil && r.rings == nil }

// Querier implements Store. Closing it ends the reads that are still streaming.
func (r *Remote) Querier(from, to int64) (storage.Querier, error) {
	return HideMarkers(r.withMarkers()).Querier(from, to)
}

func (r *Remote) withMarkers() storage.Queryable {
	return storage.QueryableFunc(func(from, to int64) (storage.Querier, error) {
		if r.rings != nil {
			return &ringsQuerier{rings: r.rings, from: from, to: to}, nil
		}
		return &remoteQuerier{remote: r, from: from, to: to}, nil
	})
}

// Markers implements Store.
func (r *Remote) Markers(ctx context.Context, writer string, after plan.Position) ([]Marker, error) {
	if r.rings != nil {
		return r.rings.markers(ctx, writer, after)
	}
	return r.markers.read(ctx, r.withMarkers(), writer, after)
}

// Now reads the store's clock, to the second, from the Date of a small answer.
func (r *Remote) Now(ctx context.Context) (time.Time, error) {
	if r.rings != nil {
		return r.rings.now(ctx)
	}
	u := route{pool: r.base, path: metadataPath, query: "metric=" + MarkerName}
	resp, err := r.do(ctx, http.MethodGet, u, nil, http.Header{"Cache-Control": {"no-store"}})
	if err != nil {
		return time.Time{}, err
	}
	defer discard(resp)
	now, err := http.ParseTime(resp.Header.Get("Date"))
	if err != nil {
		return now, fmt.Errorf("the raw store's answer has no valid Date header; let it through any proxy: %w", err)
	}
	return now, nil
}

var errUnreachable = errors.New("cannot reach the raw store")

// Unavailable reports whether a call failed for the store's state, and not for what was sent.
func Unavailable(err error) bool {
	if status, ok := errors.AsType[*statusError](err); ok {
		return status.status >= http.StatusInternalServerError || status.status == http.StatusTooManyRequests
	}
	return errors.Is(err, errUnreachable)
}

// statusError is an answer other than 2xx.
type statusError struct {
	status int
	place  string
	text   string
	// untouched means that it had StoredHeader.
	untouched bool
}

func (e *statusError) Is(target error) bool {
	return target == ErrAnswered || target == ErrForbidden && e.status == http.StatusForbidden
}

func (e *statusError) Error() string {
	remedy := ""
	switch e.status {
	case http.StatusUnauthorized, http.StatusForbidden:
		remedy = "; check --raw-http-config and --raw-tenant"
	case http.StatusNotFound, http.StatusMethodNotAllowed:
		remedy = "; check --raw-url, and set --raw-write-url if the store is not Terrace's own"
	}
	return fmt.Sprintf("the raw store answered %d at %s: %s%s", e.status, e.place, e.text, remedy)
}

// post sends a compressed protobuf message.
func (r *Remote) post(ctx context.Context, u route, body []byte, versionHeader string) (*http.Response, error) {
	return r.do(ctx, http.MethodPost, u, body, http.Header{
		"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}, versionHeader: {"0.1.0"},
	})
}

// exchange sends one request to one address.
func (r *Remote) exchange(ctx context.Context, method string, u *url.URL, body []byte, header http.Header) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, u.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header = header
	req.Header.Set("User-Agent", UserAgent)
	if r.Syncs() { // Only Terrace's own store has a scheduler.
		schedule.Send(ctx, req.Header)
	}
	// Every call can be repeated. This unsent header lets net/http do so when an idle connection turns out closed.
	req.Header["Idempotency-Key"] = nil
	if r.tenant != "" {
		req.Header.Set("X-Scope-OrgID", r.tenant)
	}
	place := u.Host + "/" + strings.TrimPrefix(u.Path, "/")
	resp, err := r.client.Do(req)
	if err != nil {
		if inner, ok := errors.AsType[*url.Error](err); ok {
			err = inner.Err // The URL may hold a token.
		}
		return nil, fmt.Errorf("%w at %s: %w", errUnreachable, place, err)
	}
	if resp.StatusCode/100 != 2 {
		defer resp.Body.Close()
		text, _ := io.ReadAll(io.LimitReader(resp.Body, 2048))
		return nil, &statusError{
			status: resp.StatusCode, place: place, text: redact(strings.TrimSpace(string(text)), resp.Request),
			untouched: resp.Header.Get(StoredHeader) == "nothing",
		}
	}
	return resp, nil
}

// discard closes a response so that its connection can be used again.
func discard(resp *http.Response) {
	_, _ = io.CopyN(io.Discard, resp.Body, 4096)
	_ = resp.Body.Close()
}
