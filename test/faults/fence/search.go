package main

import (
	"hash/maphash"
	"slices"
)

type result struct {
	states int
	fault  string
	trace  []string
}

// origin says which step of which state first led to a state. States are numbered as they are found.
type origin struct {
	state int32
	step  uint8
}

// search goes breadth first, and stops at the first fault. It knows a state by a hash of 64 bits.
func (m model) search() result {
	seed := maphash.MakeSeed()
	seen := map[uint64]struct{}{}
	origins := []origin{{}}
	var number int32
	for level := []state{initial()}; len(level) > 0; {
		var below []state
		for _, s := range level {
			if fault := m.fault(&s); fault != "" {
				return result{states: len(origins), fault: fault, trace: m.trace(origins, number)}
			}
			var step uint8
			m.steps(s, func(_ string, _ string, next state) {
				hash := maphash.Comparable(seed, next)
				if _, known := seen[hash]; !known {
					seen[hash] = struct{}{}
					below = append(below, next)
					origins = append(origins, origin{number, step})
				}
				step++
			})
			number++
		}
		level = below
	}
	return result{states: len(origins)}
}

func (m model) trace(origins []origin, number int32) (trace []string) {
	var path []uint8
	for ; number > 0; number = origins[number].state {
		path = append(path, origins[number].step)
	}
	s := initial()
	for _, taken := range slices.Backward(path) {
		var step uint8
		m.steps(s, func(who, what string, next state) {
			if step == taken {
				s = next
				trace = append(trace, who+" "+what)
			}
			step++
		})
	}
	return trace
}
