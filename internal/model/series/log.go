package series

import (
	"github.com/cespare/xxhash/v2"

	"github.com/pellucid-freight/terrace/internal/model/plan"
)

// LogOf returns which of a store's logs has a source. It is part of the store's format, and must never change.
func LogOf(source plan.Source, logs int) int {
	return int(xxhash.Sum64String(string(source)) % uint64(logs))
}
