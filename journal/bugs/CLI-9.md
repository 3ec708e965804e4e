# `synonyms` commands that overlap lose each other's groups

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** Several commands each added a group at once. All exited with 0, and some groups were missing.

**Cause.** The command reads all groups and puts all back, and the call has no condition.

**Open.** No fix has been tried. The call must say which groups it has seen, and get 409 if they have changed.

**Test.** `CommandOutcomesTest.synonymsCommandsThatOverlapKeepEachOthersGroups`, expected to fail in most runs.
