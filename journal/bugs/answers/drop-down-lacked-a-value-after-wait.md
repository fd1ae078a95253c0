# A drop-down lacked a value after `wait` (9.9)

**Found by** a model testing the clients. A new label value was written just after a multiple of 30 s. After `terrace wait`, the planned drop-down still lacked it.

**Cause.** `wait` stays at most 20 s for the pane that holds the newest sample, and a drop-down's panes are 30 s wide.

**Fix.** It always stays for that pane, which costs up to 10 s more. Without a `wait`, a drop-down still ends at its `evaluated_at`, within `max_lag`, as an instant query does.

**Rejected.** Lowering the answer's `as_of` would pass the script and leave the value out. Reading the last seconds from raw would send every drop-down of a large fleet to the store.

**Test.** `TestAfterAWaitADropDownHasEveryEarlierWrite`, seen to fail without the fix.
