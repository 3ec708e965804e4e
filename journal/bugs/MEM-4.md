# A node that owes room to a saved batch refuses deletes

**Found by** a model that tested memory, hangs and crashes.

**How it showed.** A node came back with a smaller budget than a saved batch needed. It was 71% full, status advised deleting rows, and deletes got `no_room`.

**Cause.** A delete is weighed against all that is saved, loaded or not, so it is past its line too.

**Open.** No fix has been tried. Deletes should be weighed against what can load. Leaving out only the first blocked seal is not enough: many small ones load up to the deletes' own line, so saved rows must also stop short of it.

**Test.** `MemoryTest.exceptTheDeletesThatWouldMakeThatRoom`, expected to fail.
