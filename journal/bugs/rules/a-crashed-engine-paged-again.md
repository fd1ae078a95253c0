# A crashed engine paged for an alert that it had resolved (11.7)

**Found by** a model testing the rebuilt ruler.

**How it showed.** A lone engine was killed just after a resolve. It paged when it came back after 190 s, or 45 s before the store.

**Cause.** It saved its alerts every 10 s, and sends the saved ones until it can read the store.

**Fix.** A resolve is saved before it is sent. Reading the store first would not do, since the file is for when the store is down.

**Test.** `TestAnEngineThatCrashesAsItResolvesAnAlertDoesNotPageAgain`.

**Cost.** Resolves wait for the disk, for at most 2 s in 10 all together. Beyond that they go unsaved, so that a hung disk stops no alert.
