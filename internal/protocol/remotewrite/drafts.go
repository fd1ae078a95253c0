package remotewrite

import (
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/pellucid-freight/terrace/internal/storage/replica"
)

// This file has how an export of another Terrace brings the drafts of recorded series, and so their mends.

const (
	// FormatHeader is in each answer of a receiver that takes drafts, and has their replica.FormatVersion.
	FormatHeader = "Terrace-Drafts-Format"
	// KeyHeader is in a request that has drafts, and has the replica.ExportKey of their store.
	KeyHeader = "Terrace-Export-Key"
)

// TakesDrafts reports whether an answer is that of a receiver which takes this release's drafts.
func TakesDrafts(answer http.Header) bool {
	return answer.Get(FormatHeader) == strconv.Itoa(replica.FormatVersion)
}

// exportMarks has the replica.ExportMark of the store that a request comes from, and that of the receiver's own.
type exportMarks struct{ sender, own string }

func (l Limits) offerDrafts(w http.ResponseWriter) {
	if l.StoreID != nil {
		w.Header().Set(FormatHeader, strconv.Itoa(replica.FormatVersion))
	}
}

// forExport returns the limits that let a request have drafts, if it comes with a key.
func (l Limits) forExport(req *http.Request) (Limits, error) {
	key := req.Header.Get(KeyHeader)
	if key == "" || l.StoreID == nil {
		return l, nil
	}
	own, err := l.StoreID(req.Context())
	l.export = &exportMarks{sender: replica.ExportMark(key), own: replica.ExportMark(replica.ExportKey(own))}
	l.seen = nil // Labels that are valid in this request must not pass for checked in another.
	return l, err
}

// mayHave reports whether a request may have a label, though that is reserved. m may be nil.
func (m *exportMarks) mayHave(l labels.Label) bool {
	return m != nil && l.Name == replica.Label && replica.NamesDraft(l.Value)
}

// hasReturned reports whether a draft has been in the receiver's store before. Two stores that export to each other
// would otherwise pass it to and fro for ever.
func (m *exportMarks) hasReturned(draft string) bool {
	return m != nil && draft != "" && strings.Contains(m.sender+draft, m.own)
}

// marked returns the labels under which a series is stored, given the value of replica.Label that it was sent with.
// Relabelling has no say in that value.
func (m *exportMarks) marked(name labels.Labels, draft string) labels.Labels {
	if draft == "" {
		return replica.Shown(name)
	}
	return labels.NewBuilder(name).Set(replica.Label, m.sender+draft).Labels()
}
