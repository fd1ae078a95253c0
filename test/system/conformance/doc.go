// Package conformance runs Prometheus's own PromQL test suite, and Terrace's scripts in the same language,
// through Terrace's query path. Each script runs four times: on the engine, on real raw nodes, on the agents,
// and with each expression planned and its samples spread over several agents. It has only tests.
package conformance
