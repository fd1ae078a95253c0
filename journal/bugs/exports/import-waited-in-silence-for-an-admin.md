# An import waited in silence for an admin (31.10)

**Found by** a model that tested the operator's tools. The restore asked for imports before `clear-gap`, and the import then printed nothing for the 400 s that it was watched.

**Cause.** The owner looped until no lost sample could be displaced. After a blind restore only `clear-gap` ends that.

**Fix.** The import fails at once, with the refusal that names what to do. It can be run again. The command and the manual put `clear-gap` first.

**Test.** `TestAnImportFailsAtOnceWhereAValueMayBeLost`, which replaces the test of the wait. **Cost.** An import that meets a short resend must be run again.
