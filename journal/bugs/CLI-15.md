# Under a locale that is not installed, arguments were garbled

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** With `LANG=en_US.UTF-8` in a slim container, `delete --filter brand=Müller` deleted nothing, another filter deleted the wrong rows, and synonyms were saved with U+FFFD. All exited with 0.

**Cause.** The launcher chose UTF-8 only if the locale was called C or POSIX. One that is missing falls back to C too.

**Fix.** The launcher asks `locale` which encoding is really in force. Whatever the cause, a command also refuses an argument that has U+FFFD.

**Test.** `CommandOutcomesTest.anArgumentThatWasNotDecodedIsRefused`, and a step of `deploy/check-release` for the launcher. With the check taken out, the command ran, and said `there is no collection outcome-none`.

**Cost.** U+FFFD itself cannot be typed in an argument. `--request` can escape it.
