# A broken rule file with no `expr:` was dropped (11.12)

**Found by** a model testing the rebuilt ruler.

**How it showed.** A file's only rule lacked the colon after `expr`. The install exited 0, and its alert was resolved.

**Cause.** A file that could not be parsed passed for another program's, unless it had `expr:`.

**Fix.** It is also refused if it starts a list of groups or of rules. The same goes for a text in a ConfigMap.

**Test.** Four more cases of `TestAMistypedRuleFileIsRefusedWithItsLine`.

**Cost.** None. A file in a folder with no trace of rules, such as `404: Not Found`, is still skipped with a note.
