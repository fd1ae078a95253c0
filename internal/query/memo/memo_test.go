package memo

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStaysWithinItsBudget(t *testing.T) {
	c := New[string, int](10)
	c.Put("a", 1, 4)
	c.Put("b", 2, 4)
	c.Put("b", 3, 5)
	c.Get("a")
	require.Equal(t, []int{3, 1}, c.Values())
	c.Put("c", 4, 2)
	require.Equal(t, []int{1, 4}, c.Values())
	c.Put("huge", 5, 11)
	require.Equal(t, []int{1, 4}, c.Values())
}
