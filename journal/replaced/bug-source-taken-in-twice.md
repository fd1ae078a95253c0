**Replaced.** This entry is about a mechanism that is gone. Its subject: markers, claims and direct writes.

# A source that was taken in twice lost its first marker

**Found by** the history checker, on a later change that was not released: 6 wrong answers in 459,000.

**Cause.** Each time that the controller took in a source that is written straight to the store, it made the claim anew, from the newest marker.
A reader that was paused from before the first time to after the second went back only to the second marker, and kept the panes that the first had covered.
It was first blamed on the restored agent under which it showed.

**Fix.** The claim's `Since` never moves forward.

**Test.** `TestASourceThatIsTakenInAgainKeepsItsFirstMarker` in `internal/role/controller/rules`.

**Cost.** A source that is released and taken in again has the markers since its first time read again.
