# An exposed port took anyone's reads and writes (bug 36.4)

A model that tested the guards found it. With `expose: true` and no `web_config`, a stranger's write got 204 and a query 200.

**Cause.** Only the peer ports were closed by default.

**Fix.** An agent, engine or raw node refuses a public port beyond loopback, unless its web configuration has passwords or verifies client certificates. TLS alone does not count.
`terrace start` refuses before it starts any node, and the chart when it is rendered. `TERRACE_OPEN_PORT=true` opens the port. It is a variable since 0.5.0 ignores that, so it can be set before a roll.

**Tests.** `TestAPortBeyondLoopbackIsClosedUnlessItIsGuardedOrOpened` and `TestAMachineWithAnUnguardedPortStartsNoNode`.

**Cost.** A fleet with such a port needs that step before its upgrade.

**Left.** The file is checked only at the start, so removing its last user opens a running node's port.
