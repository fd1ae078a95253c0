# The test of shapes swapped two series in one process of six

CI failed `TestEveryShapeOfRequestInEveryState` on a commit that had passed it. Many seeds failed together, each with service `a` showing `b`'s rate.

The fault was in the test's own engine. It evaluates a pane on two stores, before and after a late write, and copied one's column over the other's by position.
Prometheus's test loader appends series in the order of a map, and an instant query keeps that order. So the two stores could differ, for a whole process.
The seeds did not cover that order, and `-count` with few runs seldom meets it.

The copy now goes by labels, and no check changed. Before, 4 of 24 processes failed. After, none of 60 did.
