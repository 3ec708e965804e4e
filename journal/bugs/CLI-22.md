# Six more silent misreads

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** Each input gave wrong rows, with exit code 0.

| input | cause | now |
| --- | --- | --- |
| `5K€` was 5. | Any two capitals could stand before a currency's sign. | Only those of real signs can, such as `US$`. Nor can a word before an amount whose currency follows it. |
| `10⁶` was 106. | Numbers are normalized, for wide digits. | A raised digit is no digit. |
| `<g:price>` and `<c:price>` were one list. | Prefixes were dropped. | Two that differ in one row are refused, and a flag can name one with its prefix. |
| A row with the value `ID` became the header. | The header is the first line that names the id. | A full line above it is refused, unless `--id` is given. |
| `--null` missed a nested value. | Only a row's own strings were looked at. | All are. |
| An array among wrapped rows was dropped. | Only objects were looked for. | It is refused, as at the top. |

**Test.** The tests of `MisreadsTest` from `whatWouldNotBeSavedAsItWasWrittenIsRefused` to `aTextThatMeansNoValueDoesSoAtAnyDepth`. Each refusal was missing without the fix, and `n/a` was kept.

**Cost.** A table with two header lines needs `--id`, unless the first begins with `#`. A feed whose `<title>` and `<g:title>` differ needs a flag.
