package plan

import (
	"cmp"
	"fmt"
)

// DefaultShare is what a team may take of each budget until an admin says otherwise.
const DefaultShare = 0.25

// TeamShares are the parts of each budget, from 0 to 1, that teams may take with their own certificates.
type TeamShares struct {
	// Default is for the owners that Owners lacks.
	Default float64            `json:"default"`
	Owners  map[string]float64 `json:"owners,omitempty"`
}

// Of returns an owner's share.
func (s TeamShares) Of(owner string) float64 { return cmp.Or(s.Owners[owner], s.Default) }

// CheckShare fails unless a number can be set as a share. 0 removes a setting.
func CheckShare(share float64) error {
	if share >= 0 && share <= 1 {
		return nil
	}
	return fmt.Errorf("a share of %g is not possible; give a fraction up to 1", share)
}

// ShareText returns a share as a percentage.
func ShareText(share float64) string { return fmt.Sprintf("%.6g%%", 100*share) }
