// Package unplanned times what summaries do not help with, beside Prometheus: writes through agents, and raw
// queries and look-ups through an engine. Each request goes to every server in turn, so a busy machine slows all alike.
package unplanned
