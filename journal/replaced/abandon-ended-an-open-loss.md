**Replaced.** This entry is about a mechanism that is gone. Its subject: finding lost writes by pulses and receipts.

# `--abandon-catalog` ended a loss that was still open

**Found by** a random sequence of operator actions under load, with the script of the independent check of the operator's tools.

**How it showed.** The store was restored while an agent was away, so reads were refused. The catalog was then lost and abandoned. Reads went on at once, and gave 10,030 for at least 18,414 with no warning.

**Cause.** A new catalog took over the store's last pulse and its list of warnings. An open loss is in neither.

**Fix.** If the last pulse of a lost history calls a loss open, the new leader reads the notices in the store, and opens a loss from the earliest.
If that pulse follows a start which it does not vouch for, the loss begins at the last pulse before that start, since no notice may have been given yet.

**Test.** `TestALossThatIsOpenOutlastsItsCatalog` in `internal/role/controller`.

**Cost.** A few reads after an abandon or a setback. A loss that had just been mended may be mended again.
