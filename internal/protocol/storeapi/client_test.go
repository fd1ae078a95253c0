package storeapi_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/wire"
	"github.com/pellucid-freight/terrace/internal/protocol/storeapi"
	"github.com/pellucid-freight/terrace/internal/role/store"
	"github.com/pellucid-freight/terrace/test/support/storetest"
)

// meddler changes the replies to one method.
type meddler struct {
	next   http.RoundTripper
	method string
	change func(*http.Response)
}

func (m meddler) RoundTrip(r *http.Request) (*http.Response, error) {
	resp, err := m.next.RoundTrip(r)
	if err == nil && strings.HasSuffix(r.URL.Path, m.method) {
		defer resp.Body.Close()
		m.change(resp)
	}
	return resp, err
}

func meddledClient(t *testing.T, s *storetest.Store, method string, change func(*http.Response)) *storeapi.Client {
	caller := s.Net.Client(wire.Identity{Role: wire.Admin, ID: "admin"})
	caller.Transport = meddler{caller.Transport, method, change}
	client, err := storeapi.NewClient(storeapi.Config{Addresses: []string{storetest.URL}, HTTP: caller, Patience: time.Second})
	require.NoError(t, err)
	return client
}

func someSeries(count int) (all []series.Series) {
	for i := range count {
		name := labels.FromStrings("__name__", "m", "host", "h", "n", fmt.Sprint(i))
		all = append(all, series.Series{Labels: name, Samples: []series.Sample{{T: time.Now().UnixMilli(), F: 1}}})
	}
	return all
}

func countSamples(t *testing.T, client *storeapi.Client) (count int, _ error) {
	q, err := client.Querier(0, math.MaxInt64/4)
	require.NoError(t, err)
	defer q.Close()
	set := q.Select(t.Context(), true, nil, labels.MustNewMatcher(labels.MatchEqual, "host", "h"))
	for set.Next() {
		it := set.At().Iterator(nil)
		for it.Next() != chunkenc.ValNone {
			count++
		}
		if it.Err() != nil {
			return count, it.Err()
		}
	}
	return count, set.Err()
}

// A proxy may turn a broken connection into a clean end.
func TestAReadThatBreaksOffAtAnyByteIsWholeOrFails(t *testing.T) {
	for _, ending := range []error{io.ErrUnexpectedEOF, io.EOF} {
		synctest.Test(t, func(t *testing.T) {
			s := storetest.Start(t, store.Config{})
			s.Write(someSeries(3)...)
			for keep, cut := 0, true; cut; keep++ {
				client := meddledClient(t, s, storeapi.ReadMethod, func(resp *http.Response) {
					body, err := io.ReadAll(resp.Body)
					assert.NoError(t, err)
					cut = keep < len(body)
					resp.Body = io.NopCloser(bytes.NewReader(body))
					if cut {
						resp.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:keep]), iotest.ErrReader(ending)))
					}
				})
				count, err := countSamples(t, client)
				require.True(t, cut && err != nil || count == 3, "%d bytes and %v gave %d samples, and %v", keep, ending, count, err)
			}
		})
	}
}

// A proxy or a web server may come to answer at the owner's address, after the client has met the store.
func TestAnotherServersSuccessIsNeitherAnAcknowledgementNorAnEmptyRead(t *testing.T) {
	for name, reply := range map[string]struct {
		status int
		body   string
	}{
		"no content": {http.StatusNoContent, ""},
		"no body":    {http.StatusOK, ""},
		"a page":     {http.StatusOK, "<html>Please sign in</html>"},
		"JSON":       {http.StatusOK, "{}"},
		"a digit":    {http.StatusOK, "1"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := storetest.Start(t, store.Config{})
				replace := func(resp *http.Response) {
					resp.StatusCode, resp.Header = reply.status, http.Header{}
					resp.Body, resp.ContentLength = io.NopCloser(strings.NewReader(reply.body)), int64(len(reply.body))
				}
				_, err := meddledClient(t, s, storeapi.Append.Name, replace).Append(t.Context(), storeapi.Write{Series: someSeries(1)})
				require.Error(t, err)
				_, err = countSamples(t, meddledClient(t, s, storeapi.ReadMethod, replace))
				require.Error(t, err)
			})
		})
	}
}

func TestACallThatAnotherReleaseLacksFailsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := storetest.Start(t, store.Config{}).Admin()
		_, err := client.Append(t.Context(), storeapi.Write{Series: someSeries(1)})
		require.NoError(t, err)
		began := time.Now()
		_, err = storeapi.Method[wire.Empty, wire.Empty]{Name: "raw/panes99"}.CallOwner(t.Context(), client, 0, wire.Empty{})
		require.True(t, wire.Is(err, wire.Invalid), err)
		require.Zero(t, time.Since(began))
	})
}
