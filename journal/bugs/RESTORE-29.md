# RESTORE-29: a checkpoint that was restored with its collection forgot which seals could be withdrawn

**Found by** a model that read the code for the restore of one collection.

**How it showed.** It was not seen on processes. After a rollback to such a checkpoint, a seal that the engine refuses could not have been withdrawn.

**Cause.** `Renaming` copied a checkpoint without that list.

**Fix.** It copies the list. That costs nothing.

**Test.** `SavedCollectionTest.anOpaqueOneChangesNothingButItsNameItsIdAndAllItsFiles` now has such a checkpoint, and fails without the fix.
