# `store.logs` was refused for a folder, and a refused `--logs` was saved (7.8)

**Found by** a model testing the operator's tools. After one `terrace up --logs 4` on a store of one log, a plain `up` never started again.

**Causes.** A fleet's `store` needed a `bucket`, whatever else it had. `up` saved its flags before any node had seen them.

**Fix.** `store.logs` stands alone. `up` no longer keeps `--logs`, since the store does. A resumed `up` parses each role's flags before it saves any.

**Rejected.** Saving only once all nodes are ready. A run that is stopped sooner may have applied a new retention or bucket, and the next would undo that.
So a value that parses, and that a node refuses only as it runs, is still saved until it is given anew.

**Tests.** `TestAFolderMayHaveSeveralLogs` and `TestOnlyWhatIsGivenAnewChangesASetting`. Both failed before.
