package trial

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
	"github.com/pellucid-freight/terrace/test/fleet/rig"
)

// Reply is what a write got. Status is 0 if that was no response.
type Reply struct {
	Status           int
	Text, RetryAfter string
}

// Taken reports whether the write was acknowledged.
func (r Reply) Taken() bool { return r.Status/100 == 2 }

// Undecided reports whether a sender would try again.
func (r Reply) Undecided() bool { return r.Status == 0 || r.Status == http.StatusServiceUnavailable }

func (r Reply) String() string { return fmt.Sprintf("%d: %s", r.Status, r.Text) }

// postGood sends good data, far within the raw store's limit on series. So a 503 is the only refusal that it may get,
// and not one for lack of memory. Only a node that is down may leave it unanswered.
func (tr *Trial) postGood(agent *rig.Node, header http.Header, body []byte) Reply {
	sent := time.Now()
	reply := post(tr.T.Context(), agent, header, body)
	hung := time.Since(sent) >= poster.Timeout && !tr.mayHaveFailed(agent.URL, sent)
	if hung || !reply.Taken() && !reply.Undecided() || shortOfMemory(reply.Text) {
		tr.refusal.CompareAndSwap(nil, new(fmt.Errorf("%s: %s answered a good write with %s", time.Now().Format(time.TimeOnly), agent.ID, reply)))
	}
	return reply
}

var poster = http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{}}

// post sends one request of Remote Write.
func post(ctx context.Context, to *rig.Node, header http.Header, body []byte) Reply {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.WriteURL, bytes.NewReader(body))
	if err != nil {
		return Reply{Text: err.Error()}
	}
	request.Header = header
	response, err := poster.Do(request)
	if err != nil {
		return Reply{Text: err.Error()}
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body) // The status is the verdict.
	return Reply{response.StatusCode, string(text), response.Header.Get("Retry-After")}
}

// Write sends an agent good samples from outside the hosts' record, once. A refusal for good fails the test.
func (tr *Trial) Write(agent *rig.Node, series ...series.Series) Reply {
	return tr.postGood(agent, versionOne(), remotewrite.Encode(series))
}

// Offer is Write for samples that a limit may refuse. The caller judges the reply.
func (tr *Trial) Offer(agent *rig.Node, series ...series.Series) Reply {
	return post(tr.T.Context(), agent, versionOne(), remotewrite.Encode(series))
}

// versionOne returns the header of a request in Remote Write 1.0.
func versionOne() http.Header {
	return http.Header{"Content-Type": {"application/x-protobuf"}, "Content-Encoding": {"snappy"}}
}
