# Broken rule files were still skipped (15.5, the rest of 11.12)

**Found by** a model testing earlier fixes of the ruler.

**How it showed.** A file with quoted keys and a missing colon was skipped with exit 0, as was an error page, and their alerts were resolved.

**Cause.** A pattern guessed whether a broken file had been meant as rules.

**Fix.** With `--evaluate`, any file that cannot be parsed is an error. `404: Not Found` is valid YAML, so the command also names the files that it has skipped, and the controller
refuses the install if one of them has running rules.

**Tried or set aside.** Refusing every file that is not a rule file would refuse the tests and settings that often lie beside rules.

**Test.** `TestAMistypedRuleFileIsRefusedWithItsLine`, `TestAFileWithRunningRulesMayNotBeSkipped`, and the test with a real Alertmanager in test/system/ecosystem.

**Cost.** A folder with an unrendered template is refused with `--evaluate`.

**Left.** An error page that never had rules is skipped with a note. It looks like any unrelated file, and ends no rule.

**ConfigMaps.** An entry that became an error page, beside a sound one, still dropped its rules, since only whole files were named as skipped. Entries now are too.
`TestAnErrorPageInAConfigMapIsNamedAsSkipped` and `TestAnEntryOfAConfigMapWithRunningRulesMayNotBeSkipped` show this.
A model testing that found that it also refused an entry of `groups: []`, which is now taken.
