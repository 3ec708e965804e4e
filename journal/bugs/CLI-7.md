# A gzip file that was cut in a later member imported in part

**Found by** a model that tried other systems' public bug reports.

**How it showed.** 100 of 300 rows were saved, with exit code 0.

**Cause.** The JDK's `GZIPInputStream` takes any failure to read the next member's header for the end of the file.

**Fix.** Commons Compress reads it, and refuses whatever follows a member and is not one.

**Test.** `MisreadsTest.anArchiveThatIsCutInALaterMemberIsRefused`. Without the fix, cuts after 1 and 6 bytes of the member got no error.

**Cost.** One more library in the command line's jars.
