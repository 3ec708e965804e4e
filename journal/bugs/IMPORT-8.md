# IMPORT-8: a file with revisions could not be imported again

**Found by** a model that tested the fixes of `import` on real processes, before their release.

**How it showed.** Revision 1 of an id lacked the stock, and revision 2 had it. The second import of that file was refused, though it would have erased nothing.

**Cause.** Since [IMPORT-6](IMPORT-6.md), no line with a revision could name a field for another.

**Fix.** Of an id's lines, take those whose revisions rise. If one takes effect, so do all later ones. So the last of them that makes a row, and the patches after it, name fields for every line of that id that has a revision.

**Cost.** The import keeps a revision for each repeated id.

**Test.** In `ImportErasureTest`, `aFileWhoseLaterRevisionsGainFieldsCanBeImportedAgain` and `aLineThatTheFileItselfMakesVoidLetsNoOtherErase`.
