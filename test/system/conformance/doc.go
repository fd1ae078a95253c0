// Package conformance runs Prometheus's own PromQL test suite, and Terrace's scripts in the same language,
// through Terrace's query path: once from raw, and once with each expression planned and its samples
// spread over several agents. It has only tests.
package conformance
