package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var small = []model{
	{Owners: 2, Writes: 2, Checkpoints: 1, Timeouts: 1, Losses: 1},
	{Owners: 3, Writes: 1, Checkpoints: 1},
}

func TestTheInvariantsHold(t *testing.T) {
	for _, m := range small {
		found := m.search()
		assert.Empty(t, found.fault, strings.Join(found.trace, "\n"))
		t.Logf("%+v has %d states", m, found.states)
	}
}

func TestEveryRuleIsNeeded(t *testing.T) {
	for _, planted := range bugs {
		var faults string
		for _, m := range small {
			m.Bug = planted
			faults += m.search().fault
		}
		assert.NotEmpty(t, faults, planted)
	}
}
