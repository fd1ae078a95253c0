package query

import (
	"slices"

	"github.com/pellucid-freight/terrace/internal/execution/fragment"
	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// boundQuery is a request's query as bound to one generation, with the summaries that have been opened for it.
// The zero value is bound to none.
type boundQuery struct {
	active *generation
	// prepared is nil for a look-up of label values, which has no expression.
	prepared *prepared
	leaves   []leaf
	// hasAtModifier is set if some leaf has an @ modifier.
	hasAtModifier bool
	// views are all that have been opened since the query was bound.
	views []View
}

// bindTo replaces the request's binding with one to a generation, which is nil if none is active.
func (r *request) bindTo(p *plan.Plan) (err error) {
	r.boundQuery = boundQuery{active: r.generationOf(p)}
	r.prepared, err = r.active.bind(r.Request.Query, r.asked, r.arrival)
	return err
}

// bindLookUp is bindTo for a look-up of label values. It keeps the views, whose gaps still count.
func (b *boundQuery) bindLookUp(g *generation) {
	b.active = g
	b.prepared = nil
}

// rebind puts another expression and its leaves in place until restore is called.
func (b *boundQuery) rebind(p *prepared, leaves []leaf) (restore func()) {
	oldPrepared, oldLeaves := b.prepared, b.leaves
	b.prepared = p
	b.useLeaves(leaves)
	return func() {
		b.prepared = oldPrepared
		b.useLeaves(oldLeaves)
	}
}

func (b *boundQuery) useLeaves(leaves []leaf) {
	b.leaves = leaves
	b.hasAtModifier = slices.ContainsFunc(leaves, func(l leaf) bool { return l.At.Kind != fragment.AtNone })
}

func (b *boundQuery) addViews(views []View) { b.views = append(b.views, views...) }
