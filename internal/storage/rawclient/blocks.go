package rawclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// ingestersAlone is an age up to which Cortex reads no block, with an hour to spare for clocks.
const ingestersAlone = 2 * time.Hour

func (r *Remote) needsBlocks(from int64) bool {
	return r.foreign != nil && from < time.Now().Add(-ingestersAlone).UnixMilli()
}

// exchangeAt is exchange at one address of a route.
//
// A replica of Cortex answers reads while its gateway is still loading blocks, and then leaves out those that are new, with no error.
// So for a read that may need blocks, a replica that is starting or stopping counts as out of reach.
func (r *Remote) exchangeAt(ctx context.Context, method string, to route, at int, body []byte, header http.Header) (*http.Response, error) {
	if to.old {
		if err := r.ready(unguarded(ctx), to.pool.urls[at]); errors.Is(err, errUnreachable) {
			return nil, err
		} else if status, ok := errors.AsType[*statusError](err); ok && strings.HasPrefix(status.text, "Some services are not Running") {
			return nil, fmt.Errorf("%w at %s: it is starting or stopping", errUnreachable, to.pool.urls[at].Host)
		}
	}
	return r.exchange(ctx, method, to.at(at), body, header)
}

// ready asks the process behind an address whether it is.
func (r *Remote) ready(ctx context.Context, address *url.URL) error {
	resp, err := r.getRoot(ctx, address, "/ready")
	if err == nil {
		discard(resp)
	}
	return err
}

// getRoot asks for a path of the process behind an address, outside its Prometheus API.
func (r *Remote) getRoot(ctx context.Context, address *url.URL, path string) (*http.Response, error) {
	u := *address
	u.Path, u.RawPath = path, ""
	return r.exchange(ctx, http.MethodGet, &u, nil, http.Header{})
}
