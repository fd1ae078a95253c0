// Package soak runs a cluster of real processes for an hour or more, under churn, late data, rollouts and random faults.
// It checks every answer, reads every sample back, and judges whether what each node uses levels off.
package soak
