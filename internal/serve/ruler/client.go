package ruler

import "github.com/pellucid-freight/terrace/internal/platform/schedule"

// These are the origins of the ruler's queries. That of a request is an address.
const rulesOrigin, mendsOrigin = "rules", "mends"

// OwnerOf returns the owner whose rules a query is for, or false if it is for none.
func OwnerOf(c schedule.Client) (owner string, isRule bool) {
	return c.User, c.Origin == rulesOrigin || c.Origin == mendsOrigin
}
