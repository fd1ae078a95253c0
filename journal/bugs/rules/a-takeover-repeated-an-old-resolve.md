# A takeover repeated the resolve of a removed rule (11.6)

**Found by** a model testing the rebuilt ruler.

**How it showed.** An engine restarted 35 s after a rule file was renamed. Of 8 firing alerts, 1 to 4 were resolved, and paged again.

**Cause.** Whichever engine gets a removed rule's group ends the rule, in case the last did not. It also repeated the resolves that
the last had sent. The renamed rule's alerts have the same labels.

**Fix.** Ending a rule sends resolves only for the alerts that it finds firing.

**Test.** `TestATakeoverAfterARenameResolvesNothing`.

**Cost.** If a removed rule's resolve is lost with its engine, the alert expires within 4 minutes.
