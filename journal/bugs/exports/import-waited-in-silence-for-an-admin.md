# An import waited in silence for an admin (31.10)

**Found by** a model that tested the operator's tools. The restore asked for imports before `clear-gap`, and the import then printed nothing for the 400 s that it was watched.

**Cause.** The owner looped until no lost sample could be displaced. After a blind restore only `clear-gap` ends that.

**Fix.** The import fails at once if only an admin can end the wait, and after 55 s if an agent has to. The refusal names what to do. The command and the manual put `clear-gap` first.

**Wrong guess.** The study's fix, which deletes the loop, was made first. A tester then showed that an import into a stopped, restored store could never pass, since each opening begins the store's 45 s of listening anew.

**Test.** `TestAnImportDoesNotWaitForAPerson`. **Cost.** An import that meets a long resend must be run again.
