# An engine with little disk made installs fail (14.5)

A model testing the fixes to plans found it, with new-engine-on-a-nearly-full-disk.py.

**Cause.** A new engine's default budget is the free space that it finds. Two copies, and room after any one loss, then had to fit that budget.
The first fix had an engine call its disk full below a twentieth of its size, which only moved the edge: 120 MiB of 1,500 still failed.

**Fix.** A plan that does not fit is made again without the engines below the largest step between disk budgets. The install says so, and the
duty that moves copies makes the missing ones when there is room. Only one such cut is tried, since a plan can take seconds.

**Test.** `TestAnEngineWithLittleRoomRefusesNoInstall` tries seven sizes beside one to three engines. 13 of its 21 cases failed before. The script passes at 120 MiB.

**Cost.** With two engines of unequal disks, a plan that fits only the larger is now admitted with one copy. A refusal takes two plans' time.
