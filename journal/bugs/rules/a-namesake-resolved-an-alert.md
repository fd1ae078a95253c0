# Removing a namesake rule resolved an untouched alert (11.10)

**Found by** a model testing the rebuilt ruler.

**How it showed.** Two alerting rules had one name and the same labels. When the first was removed, the second's alert was resolved, and paged after its `for`.

**Cause.** Namesakes' ids differ by their order, and an edit handed state on by id.

**Fix.** An edit pairs namesakes by their expressions first. Putting the expression in the id would resolve alerts at each edit of a threshold.

That alone failed after a restart: a rule repeated the resolves that its namesake had sent under the same id. So a resolve is not
repeated once any rule has sent the alert since.

**Test.** `TestAnEditOfItsNamesakesLeavesAnAlertAlone`.

**Cost.** If the group changes engines before its first evaluation after the edit, state still goes by order.
`TestAnEditOfItsNamesakesDuringATakeoverLeavesAnAlertAlone` shows that, and is marked as expected to fail.
