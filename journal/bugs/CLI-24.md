# Half of a file read `1.250` otherwise than the whole, in silence

**Found by** the model that wrote a test of whole, piped and halved files.

**How it showed.** Beside `12,50` it was 1250. In a half that lacked that line it was 1.25, with no remark.

**Cause.** With no evidence a point is taken for the decimal mark, and only the manual said so.

**Fix.** The import names the field and the flag. To refuse it would refuse every file of weights such as `1.250`.

**Test.** `MisreadsTest.aFileAPipeAndTwoHalvesGiveTheSameRowsOrSayWhyNot`, two of whose ten tables failed without the fix.

**Cost.** One more remark.
