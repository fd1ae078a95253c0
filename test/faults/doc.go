// Package faults tests, on real processes, the situations in which other systems that pre-aggregate metrics have
// given wrong answers or lost data. Each test checks the value, and where the answer came from.
package faults
