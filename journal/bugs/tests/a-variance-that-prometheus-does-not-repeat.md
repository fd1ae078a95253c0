# A variance that Prometheus does not repeat

`TestRawNodesAgreeWithThePrometheusEngine` is seeded, and still failed now and then: `stdvar(time() - born offset 1m)` was 100903.19729 for 100903.19719.
The first guess was the order in which logs are merged. The cause is the reference. An operator hands on its series in the order of a Go map,
and the test's clock is near zero, so the values were near -1.8e9 with a spread of 300.

| 200 runs of the plain Prometheus engine | Largest difference from itself |
|---|---|
| `stdvar(time() - born offset 1m)` | 1.6e-9, where the test allows 1e-9 |
| `stdvar(born)`, whose order is fixed | 0 |
| The difference with the clock shifted to the epoch of `born`, by one label | 9.4e-15 |

The generator now shifts the clock. The tolerance is unchanged, and `stdvar(born)` still tests large values with a small spread.
