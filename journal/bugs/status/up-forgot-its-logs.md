# `terrace up` forgot `--logs` (21.14)

A model testing the operator's tools found it. The folder that replaced a lost one had 1 log for good, in place of 8.

**Cause.** The fix of 7.8 stopped saving the flag, since a store that had refused a number then refused every later start.

**Fix.** The first number is saved, and used only if the store's folder is missing. A new bucket gets the default of 16, unless the flag is given again.

**Test.** `TestOnlyAFolderThatReplacesALostOneGetsTheSavedNumberOfLogs` failed while the saved number went unused.
