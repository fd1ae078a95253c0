package export

import (
	"errors"
	"io/fs"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/model/pane"
	"github.com/pellucid-freight/terrace/internal/model/plan"
	"github.com/pellucid-freight/terrace/internal/platform/durable"
	"github.com/pellucid-freight/terrace/internal/storage/statefile"
)

// savedBook is the body of owedFile. Users' text is kept as bytes, since CBOR refuses text that is not UTF-8.
type savedBook struct {
	Receiver receiverFacts
	Accounts []savedAccount
}

type savedAccount struct {
	Source   []byte
	Log      int
	Unread   pane.Spans     `cbor:",omitempty"`
	Series   []savedSeries  `cbor:",omitempty"`
	Replicas []savedReplica `cbor:",omitempty"`
	Status   int            `cbor:",omitempty"`
	Reason   []byte         `cbor:",omitempty"`
}

type savedSeries struct {
	// Labels has names and values in turn.
	Labels         [][]byte
	Debt           debt
	Taken, Stepped int64
}

type savedReplica struct {
	Cluster, Prometheus, Replica []byte
	Debt                         debt
}

func (b *book) load(from durable.Dir) error {
	saved, err := statefile.In[savedBook]{Dir: from, Name: owedFile}.Load()
	if errors.Is(err, fs.ErrNotExist) {
		b.saved = b.to.facts()
		return nil
	}
	if err != nil {
		return err
	}
	b.saved = saved.Receiver
	b.to.recall(saved.Receiver)
	for _, one := range saved.Accounts {
		a := b.of(plan.Source(one.Source), one.Log)
		a.unread = one.Unread
		a.answer = answer{one.Status, string(one.Reason)}
		for _, s := range one.Series {
			d := a.debtOf(labelsFrom(s.Labels))
			d.debt = s.Debt
			d.taken = s.Taken
			d.stepped = s.Stepped
		}
		for _, r := range one.Replicas {
			a.replicas[origin{string(r.Cluster), string(r.Prometheus), string(r.Replica)}] = &r.Debt
		}
	}
	return nil
}

func labelsFrom(texts [][]byte) labels.Labels {
	var all labels.ScratchBuilder
	for ; len(texts) >= 2; texts = texts[2:] {
		all.Add(string(texts[0]), string(texts[1]))
	}
	return all.Labels()
}

// save leaves the file as it is if the debts are the same, and what it says of the receiver is nearly so.
func (b *book) save(to durable.Dir) error {
	facts := b.to.facts()
	if b.unsaved.Load() || facts.Confirms != b.saved.Confirms || facts.Newest > b.saved.Newest+time.Minute.Milliseconds() {
		saved := savedBook{Receiver: facts}
		for _, a := range b.accounts {
			saved.Accounts = append(saved.Accounts, a.saved())
		}
		err := statefile.In[savedBook]{Dir: to, Name: owedFile}.Save(saved)
		if err != nil {
			return err
		}
		b.saved = facts
		b.unsaved.Store(false)
	}
	return b.saveNotice(to)
}

func (b *book) saveNotice(to durable.Dir) (err error) {
	needed := b.owesAny()
	switch {
	case needed && !b.hasNotice:
		err = to.Replace(heldFile, []byte(debtNotice))
	case !needed && (b.hasNotice || b.hasHeld):
		err = removeIfThere(to, heldFile)
	}
	if err == nil {
		b.hasNotice = needed
		b.hasHeld = false
	}
	return err
}

func removeIfThere(dir durable.Dir, name string) error {
	err := dir.Remove(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (a *account) saved() savedAccount {
	saved := savedAccount{Source: []byte(a.source), Log: a.log, Unread: a.unread, Status: a.answer.status, Reason: []byte(a.answer.reason)}
	for _, d := range a.series {
		one := savedSeries{Debt: d.debt, Taken: d.taken, Stepped: d.stepped}
		d.labels.Range(func(l labels.Label) { one.Labels = append(one.Labels, []byte(l.Name), []byte(l.Value)) })
		saved.Series = append(saved.Series, one)
	}
	for from, d := range a.replicas {
		saved.Replicas = append(saved.Replicas, savedReplica{[]byte(from.cluster), []byte(from.prometheus), []byte(from.replica), *d})
	}
	return saved
}
