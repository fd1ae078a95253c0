# The fleet's flag beat a machine's own (1.13)

**Found by** a model testing hand-written files. The fleet had `relabel_config`, and a machine `relabel-config`. The fleet's rules dropped its samples.

**Cause.** Flags were merged by their names as typed, and both were passed on.

**Fix.** Names get their dashes as the file is read. One that is given twice in a map is refused.

**Test.** `TestAMachinesFlagWinsHoweverItIsSpelt`, which failed before.
