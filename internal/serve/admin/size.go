package admin

import (
	"encoding/json"
	"fmt"
)

// These are far above what the planner takes, so that it is the one to explain an oversized plan.
const maxQueries, maxListItems = 100_000, 1_000_000

// item is a list's item that takes no memory.
type item struct{}

func (*item) UnmarshalJSON([]byte) error { return nil }

// listLengths adds up the lengths of the lists decoded into it. A key may be repeated, and each of its values costs memory.
type listLengths int

func (t *listLengths) UnmarshalJSON(list []byte) error {
	var items []item
	_ = json.Unmarshal(list, &items)
	*t += listLengths(len(items))
	return nil
}

// listsOfQueries adds up the lists within a list of queries.
type listsOfQueries listLengths

func (l *listsOfQueries) UnmarshalJSON(list []byte) error {
	var queries []struct{ Forms, Filters, Pinned listLengths }
	_ = json.Unmarshal(list, &queries)
	for _, q := range queries {
		*l += listsOfQueries(q.Forms + q.Filters + q.Pinned)
	}
	return nil
}

// checkCounts refuses a request that would take far more memory decoded than it does as text.
// It leaves any other fault for the real decoding to name.
func checkCounts(body []byte) error {
	var outline struct{ Queries listLengths }
	_ = json.Unmarshal(body, &outline)
	if outline.Queries > maxQueries {
		return fmt.Errorf("the request has more than %d queries; send fewer", maxQueries)
	}
	var lists struct{ Queries listsOfQueries }
	_ = json.Unmarshal(body, &lists)
	if lists.Queries > maxListItems {
		return fmt.Errorf("the request has more than %d forms and filters; send fewer queries", maxListItems)
	}
	return nil
}
