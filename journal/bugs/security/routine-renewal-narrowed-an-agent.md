# A routine renewal narrowed a central agent (bug 31.7)

A model that tested the guards found it. An agent was made by hand with `--sources any`, under the name of a described machine. The next `terrace certs --fleet` gave it that machine's sources, and its senders dropped their samples.

**Cause.** `grantOf` went by the folder, which the two share. `--machine` with `--sources` had the same mistake.

**Fix.** Both apply only to the agents that the description has on that machine. One that 0.5.0 has narrowed needs `--sources` again, and status names it.

**Test.** `TestACommandForAFleetLeavesAnAgentThatWasMadeByHandItsSources`.
