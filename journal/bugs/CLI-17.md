# An inch mark dropped the rest of a file with tabs or bars

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** 10 of 1,000 rows were saved, with exit code 0.

**Cause.** A row with a quoted cell was gathered until its count of quotes was even. The parser then ended the row at its first line, and the other lines were thrown away.

**Fix.** Lines are gathered by the parser's own rule: only a quote at a cell's start opens one.

**Test.** `MisreadsTest.anInchMarkBesideAQuotedCellCostsNoRow` found one row of two.

**Cost.** None.
