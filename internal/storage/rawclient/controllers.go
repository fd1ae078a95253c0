package rawclient

import (
	"context"
	"encoding/json"
	"net/http"
)

// ControllersPath is where Terrace's own store takes a PUT of the controllers' addresses.
const ControllersPath = "/terrace/v1/controllers"

// Introduce gives the controllers' addresses to Terrace's own store, unless that is of an earlier release or another cluster.
func (r *Remote) Introduce(ctx context.Context, urls []string) error {
	body, err := json.Marshal(urls)
	if err != nil {
		return err
	}
	// The client checks a store only after it has answered, and this call must not reach another's.
	if _, err := r.Now(ctx); err != nil {
		return err
	}
	resp, err := r.reach(ctx, http.MethodPut, route{pool: r.base, path: ControllersPath}, body, http.Header{"Content-Type": {"application/json"}})
	if err == nil {
		discard(resp)
	} else if isUnknown(err) {
		return nil
	}
	return err
}
