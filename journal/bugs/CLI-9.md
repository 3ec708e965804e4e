# `synonyms` commands that overlapped lost each other's groups

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** Several commands each added a group at once. All exited with 0, and some groups were missing.

**Cause.** The command read all groups and put all back, and the call had no condition.

**Fix.** The command says what it wants: `POST …/synonyms` adds groups to those that the catalog has at the call's turn, and checks the limit there. A condition and a loop would also do, but would send every group in every round.

**The same mistake elsewhere.** Every command and client call that reads before it changes was gone through.

| where | verdict |
| --- | --- |
| `draft --field`, `draft --drop-field` and `import --replace` read the fields, and named all of them. A field that was added in between was missing from the draft, so its publish removed it. | Fixed. The request says in `expect_fields` what was read, and gets 409 if that has changed. An import that changes no field names none. |
| `index` reads the field's type. | Safe: the catalog refuses settings of another type. |
| `import` reads the fields, and adds those that are missing. | Safe: it adds them one by one. |
| `import` finds no collection, and creates it. | Loses no rows. If another has made it meanwhile with the same fields and shards, it sets the copies, as any repeated create does. |
| `token issue` and `token revoke` rewrite a file. | They [take turns](GUARD-1.md). |
| The three clients | None has such a call. |

**Test.** `CommandOutcomesTest.synonymsCommandsThatOverlapKeepEachOthersGroups`, which was expected to fail with "groups that were added", and `aCommandThatNamesFieldsDoesNotRemoveOneThatIsAddedMeanwhile`. Without the fix both of its commands exited with 0.

**Cost.** One more call and one more key in the interface. The command prints the groups that it was given, and all of them only if it was given none.
