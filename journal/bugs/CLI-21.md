# XML rows under a second name were left out in silence

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** A catalog had 19 `<product>` and one `<bundle>`. `import --replace` exited with 0, and the bundle's row was gone.

**Cause.** The rows were chosen from the document's start, and all else was passed over without a word.

**Fix.** Every element that has an id, and neither is nor holds a row, is judged as it passes. Beside the rows it is refused unless `--rows` is given, and elsewhere it is named in a remark.

**Test.** `MisreadsTest.anElementWithAnIdBesideTheRowsIsRefused` and `oneElsewhereIsNamed`. Without the fix nothing was refused or named.

**Cost.** A feed with such an element beside its rows needs `--rows`.
