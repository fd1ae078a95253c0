# Three regressions of rules (20.14, 20.17, 20.18)

Each has its own entry: [20.14](a-slow-bucket-stopped-rules.md), [20.17](a-wait-for-an-ended-job-lost-a-page.md) and [20.18](a-slow-group-read-postponed-points.md).
