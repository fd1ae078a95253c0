package load

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pellucid-freight/terrace/internal/fleet/packed"
)

const (
	logVersion = 2
	// AnswersFile is in the folder of every saved log.
	AnswersFile = "answers"
)

// savedLog is the answers by columns of small numbers, which compress to about a dozen bytes an answer.
type savedLog struct {
	Sampled bool
	// Request has an End of 0.
	Request column[Request]
	Outcome column[outcome]
	Tail    column[string]
	Body    column[Extent]
	// Intended counts from that of the answer before, Sent from Intended, Ended from Sent, and End from usualEnd.
	Intended, Sent, Ended, End packed.Numbers
}

type outcome struct {
	Engine, Rerouted, Failure string
	Status                    int
}

// column holds each distinct value once. A row says how far before the newest value so far its own is, or -1 for a new one.
type column[T comparable] struct {
	Values []T
	Rows   packed.Numbers

	numbers map[T]int
	seen    int
}

func (c *column[T]) add(value T) {
	if c.numbers == nil {
		c.numbers = map[T]int{}
	}
	number, known := c.numbers[value]
	if !known {
		number, c.numbers[value] = len(c.Values), len(c.Values)
	}
	c.Rows = append(c.Rows, int64(len(c.Values)-1-number))
	if !known {
		c.Values = append(c.Values, value)
	}
}

// next returns the value of the next row, and clears ok if there is none.
func (c *column[T]) next(ok *bool) (value T) {
	if len(c.Rows) == 0 {
		*ok = false
		return value
	}
	number := c.seen - 1 - int(c.Rows[0])
	c.Rows = c.Rows[1:]
	if number < 0 || number >= len(c.Values) {
		*ok = false
		return value
	}
	c.seen = max(c.seen, number+1)
	return c.Values[number]
}

// usualEnd is the End of a request for now.
func usualEnd(a *Answer) int64 {
	now := a.Intended / 1000
	return now - now%max(1, a.Step)
}

// Save makes the log readable by OpenLog. No Add may be running, and none may follow on a sampling log.
func (l *Log) Save() error {
	s, previous := savedLog{Sampled: l.sampler != nil}, int64(0)
	if s.Sampled {
		if err := l.sampler.close(); err != nil {
			return err
		}
	}
	for i := range l.answers {
		a := &l.answers[i]
		r := a.Request
		r.Start, r.End = r.Start-r.End, 0
		s.Request.add(r)
		s.Outcome.add(outcome{a.Engine, strings.Join(a.Rerouted, " "), a.Failure, a.Status})
		s.Tail.add(a.Tail)
		s.Body.add(a.Body)
		s.Intended, s.End = append(s.Intended, a.Intended-previous), append(s.End, a.End-usualEnd(a))
		s.Sent, s.Ended, previous = append(s.Sent, a.Sent-a.Intended), append(s.Ended, a.Ended-a.Sent), a.Intended
	}
	return packed.Write(filepath.Join(l.dir, AnswersFile), logVersion, &s)
}

// OpenLog opens a saved log for reading.
func OpenLog(dir string) (*Log, error) {
	s, err := packed.Read[savedLog](filepath.Join(dir, AnswersFile), "an answer log", logVersion)
	if err != nil {
		return nil, err
	}
	n, previous := len(s.Intended), int64(0)
	l, ok := &Log{dir: dir, answers: make([]Answer, n)}, len(s.Sent) == n && len(s.Ended) == n && len(s.End) == n
	for i := 0; i < n && ok; i++ {
		a, o := &l.answers[i], s.Outcome.next(&ok)
		*a = Answer{
			Request: s.Request.next(&ok), Engine: o.Engine, Rerouted: strings.Fields(o.Rerouted), Status: o.Status, Failure: o.Failure,
			Body: s.Body.next(&ok), Tail: s.Tail.next(&ok), Intended: previous + s.Intended[i],
		}
		a.Sent, a.End, previous = a.Intended+s.Sent[i], usualEnd(a)+s.End[i], a.Intended
		a.Ended, a.Start = a.Sent+s.Ended[i], a.Start+a.End
	}
	if !ok {
		return nil, fmt.Errorf("the answer log %s is damaged: its columns do not match", dir)
	}
	if !s.Sampled {
		bodies, err := os.Open(filepath.Join(dir, "bodies"))
		l.bodies = []*os.File{bodies}
		return l, err
	}
	for shelf := range shelfLimits {
		bodies, err := unshelve(shelfPath(dir, shelf))
		if err != nil {
			return nil, errors.Join(err, l.Close())
		}
		l.bodies = append(l.bodies, bodies)
	}
	return l, nil
}
