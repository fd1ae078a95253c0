package rawclient

import (
	"context"
	"encoding/json"
	"errors"
	"io"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/protocol/remoteread"
)

// SizePath is where the embedded store takes a Remote Read request, and answers with its Size.
const SizePath = "/api/v1/read/size"

// Size estimates a read from the index and a share of the series. It errs on the low side.
type Size struct {
	Series  int64 `json:"series"`
	Samples int64 `json:"samples"`
}

// Size estimates what a Select would return. Only the embedded store can tell.
func (r *Remote) Size(ctx context.Context, from, to int64, matchers []*labels.Matcher) (series, samples int64, err error) {
	if !r.Syncs() {
		return 0, 0, errors.ErrUnsupported
	}
	resp, err := r.read(ctx, route{pool: r.base, path: SizePath}, remoteread.NewQuery(max(from, 0), min(to, EndOfTime), matchers))
	if err != nil {
		return 0, 0, err
	}
	defer discard(resp)
	var size Size
	err = json.NewDecoder(io.LimitReader(resp.Body, 1024)).Decode(&size)
	return size.Series, size.Samples, err
}
