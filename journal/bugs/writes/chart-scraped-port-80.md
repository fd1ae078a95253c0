# The chart scraped port 80 of each container with no port (bug 33.10)

A model that tested the chart found it. A pod with an init container counted twice if it served on port 80, and otherwise had a target that was down for good.

**Cause.** Discovery gives such a container a target at the bare address, so that a rule can add a port. The chart's job kept it even if none did.

**Fix.** The job drops a target with neither a declared nor an annotated port. A pod that serves on 80 and says so nowhere now needs the annotation.

**Test.** `TestTheChartScrapesOnlyPortsThatAPodDeclaresOrNames`.
