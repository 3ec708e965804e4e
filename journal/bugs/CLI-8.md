# A command exited with 0 when its output was cut off

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** `search --all > file` on a full disk left part of an export.

**Cause.** `PrintWriter` and `System.out` both keep a failed write to themselves, and nobody asked either.

**Fix.** The writer goes straight to the descriptor. Each result is checked as it is printed, and `Main` checks once more for any other output.

**Test.** `CommandOutcomesTest.outputThatCannotBeWrittenIsAFailure` got exit code 0 without the fix.

**Cost.** A command whose reader closes the pipe early, as `head` does, exits with 1.
