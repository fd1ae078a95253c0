package lru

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

func TestASlotIsChargedOnlyWhileItIsHeld(t *testing.T) {
	c := New[string, int](10)
	a, b := c.Slot("a"), c.Slot("b")
	*a.Value(), *b.Value() = 1, 2
	a.Charge(3)
	a.Charge(4)
	b.Charge(5)
	require.Same(t, a.Value(), c.Slot("a").Value())
	require.Equal(t, 9, c.Bytes())

	c.SetBudget(8)
	require.Equal(t, []int{1}, c.Values())
	require.Zero(t, *c.Slot("b").Value())
	b.Charge(2)
	require.Equal(t, 4, c.Bytes(), "the dropped slot was charged to its successor")

	c.DeleteFunc(func(key string) bool { return key == "a" })
	require.Zero(t, c.Bytes())
}
