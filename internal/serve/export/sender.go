package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/pellucid-freight/terrace/internal/model/series"
	"github.com/pellucid-freight/terrace/internal/platform/await"
	"github.com/pellucid-freight/terrace/internal/protocol/remotewrite"
)

const (
	sendTimeout = time.Minute
	// stopGrace is how long a stop waits for answers. A request without one is sent again after the next start.
	stopGrace = 5 * time.Second
	// A batch is sent again after firstRetry, and after twice as long each time. Its read of the store stays open, so that ends after retryFor.
	firstRetry, retryFor = 50 * time.Millisecond, time.Minute
)

// sender delivers the batches of one stretch. It is safe for concurrent use.
type sender struct {
	Export

	mu sync.Mutex
	// tooOld is the newest time that the receiver seems to have refused for its age. surelyTooOld leaves out ambiguous refusals.
	tooOld, surelyTooOld int64
	// givenUp counts samples, and last is the answer that the latest of them got.
	givenUp int
	last    refusal
}

func newSender(e Export) *sender {
	return &sender{Export: e, tooOld: math.MinInt64, surelyTooOld: math.MinInt64}
}

// deliver tells a batcher of each part of a batch that the receiver takes, or refuses for good.
// Prometheus stores nothing of a request with one bad sample, so a refused batch is split until only the bad ones are left.
func (s *sender) deliver(ctx context.Context, all []series.Series, from *batcher) error {
	if s.giveUpIfSurelyTooOld(all) {
		from.noteAnswered(all)
		return nil
	}
	refused, err := s.send(ctx, all)
	if err != nil {
		return err
	}
	span := series.Hull(all)
	forAge, err := refused.isForAge(ctx, span.From, from)
	if err != nil {
		return err
	}
	var first, second []series.Series
	switch {
	case refused == refusal{}:
		from.noteAnswered(all)
		return nil
	case refused.isAmbiguous() && s.seemsTooOld(span.To):
		s.giveUp(all, refused, forAge)
		from.noteAnswered(all)
		return nil
	case forAge && span.From < span.To:
		first, second = halvesByTime(all)
	case forAge || refused.keptTheRest() || countSamples(all) == 1:
		s.giveUp(all, refused, forAge)
		from.noteAnswered(all)
		return nil
	default:
		first, second = halves(all)
	}
	err = s.deliver(ctx, first, from)
	if err != nil {
		return err
	}
	return s.deliver(ctx, second, from)
}

// seemsTooOld spares a refused batch the search that an earlier one has made.
func (s *sender) seemsTooOld(t int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return t <= s.tooOld
}

// giveUpIfSurelyTooOld spares a batch its request.
func (s *sender) giveUpIfSurelyTooOld(all []series.Series) bool {
	newest := series.Hull(all).To
	s.mu.Lock()
	defer s.mu.Unlock()
	if newest > s.surelyTooOld {
		return false
	}
	s.givenUp += countSamples(all)
	return true
}

func (s *sender) giveUp(all []series.Series, refused refusal, forAge bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.givenUp += countSamples(all)
	s.last = refused
	if !forAge {
		return
	}
	oldest := series.Hull(all).From
	s.tooOld = max(s.tooOld, oldest)
	if !refused.isAmbiguous() {
		s.surelyTooOld = max(s.surelyTooOld, oldest)
	}
}

// report logs what was given up.
func (s *sender) report() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.givenUp > 0 {
		s.Log.Error("The receiver has refused samples, which are not sent again", "at_most", s.givenUp, "status", s.last.status, "reason", s.last.reason)
	}
}

func countSamples(all []series.Series) (count int) {
	for _, one := range all {
		count += len(one.Samples)
	}
	return count
}

// send repeats a batch that fails. The refusal is zero if the receiver took it.
func (s *sender) send(ctx context.Context, all []series.Series) (refusal, error) {
	body, deadline := remotewrite.Encode(all), time.Now().Add(retryFor)
	for wait := firstRetry; ctx.Err() == nil; wait = min(2*wait, pause) {
		last := time.Now().After(deadline)
		refused, err := s.post(ctx, body)
		if err == nil || last {
			return refused, err
		}
		if wait == pause {
			s.Log.Warn("Cannot send a batch, and will try again", "err", err)
		}
		await.Sleep(ctx, wait)
	}
	return refusal{}, ctx.Err()
}

func (s *sender) post(ctx context.Context, body []byte) (refusal, error) {
	requestCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sendTimeout)
	defer cancel()
	forget := context.AfterFunc(ctx, func() {
		await.Sleep(requestCtx, stopGrace)
		cancel()
	})
	defer forget()
	request, err := http.NewRequestWithContext(requestCtx, http.MethodPost, s.URL, bytes.NewReader(body))
	if err != nil {
		return refusal{}, withoutURL(err)
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
	request.Header.Set("Content-Encoding", "snappy")
	request.Header.Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	response, err := s.HTTP.Do(request)
	if err != nil {
		return refusal{}, withoutURL(err)
	}
	defer response.Body.Close()
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 1024)) // The status is the verdict.
	switch {
	case isRefusal(response.StatusCode):
		return refusal{response.StatusCode, string(reason)}, nil
	case response.StatusCode/100 != 2:
		return refusal{}, fmt.Errorf("the receiver answered %s: %q", response.Status, reason)
	}
	return refusal{}, nil
}

// withoutURL leaves out the receiver's URL, whose path or query may hold a password.
func withoutURL(err error) error {
	var named *url.Error
	if errors.As(err, &named) {
		return fmt.Errorf("calling the receiver: %w", named.Err)
	}
	return err
}
