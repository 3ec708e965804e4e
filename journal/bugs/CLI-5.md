# Codes became other numbers, late in a pipe or in a later file

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** `007` was saved as 7, `2E3` as 2000, and 9007199254740993 as its neighbour.

**Cause.** Only inference tested for codes, and it sees the first file, or a stream's first rows.

**Fix.** `FieldValues` applies inference's test to every value that goes into a field of numbers, and also refuses a whole number that a double would round. A remark was the other choice, but a nightly job's remarks are not read, and the value cannot be had back. `--field NAME:double` says that such values are numbers, as inference's own remark has always advised.

`1.10` beside `1.1` still counts only at inference: prices are written both ways.

**Test.** `MisreadsTest.aCodeIsNeverTakenForANumber` and `norIsAJsonNumberRounded`. Without the fix none of six cases got an error.

**Cost.** A feed that pads its numbers with zeros needs `--field`.
