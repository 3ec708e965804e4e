# Ctrl-C of a pipe saved half a line

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** `producer | tidemark import shop -` was stopped, and a price of 1299 was saved as 12.

**Cause.** The signal reaches both programs. The producer's buffer ends in mid-line, and the importer saw the end of its input before its own signal. CSV allows a last line without a line end.

**Fix.** `WholeLines` fails at the end of a stream's table unless its last line has ended. The rows before it are saved. JSON and XML show their own ends. Waiting a moment for the signal was not tried: it is a race, and does nothing for a producer that crashes.

A stream that is cut exactly at a line end cannot be told from a whole one. For `--replace`, `--min-rows-share` guards that.

**Test.** `MisreadsTest.aStreamsLastLineNeedsItsLineEnd` and `theWholeLinesBeforeItAreSaved`. Without the fix neither got an error.

**Cost.** A whole table without a final line end is refused from a pipe, with a message that says what to do. From a file it is read as before.

## A cut at a line's end

A pipe that was cut after 185 of 200 rows passed `--min-rows-share`, and `--replace` removed the other 15 with exit 0. Now [a guess may only stop the import](../import-guesses.md): `--replace` takes a stream only if its format would show a cut, or with `--assume-complete`. See `GuessesTest.aReplacementTakesNoStreamThatWouldLookWholeIfCut`, and `butOneThatShowsEveryCut`, which cuts four formats at every byte.
